# `doctor` advised starting a key that ran elsewhere

**Found by** a model that read the known issues.

**How it showed.** On a folder that a move had left behind, the next step was to start the node. Two processes with one key get a gateway slashed.

**Cause.** It looked only at the local port and the folder's lock.

**Fix.** Before it advises a start, it calls the key's published address, and then asks other gateways whether they hear it. A process that nobody reaches stays unseen, so the step still says to make sure.

**Cost.** `doctor` takes at least 5 s on a stopped gateway.

**Tests.** `the_doctor_judges_a_stopped_nodes_folder_and_port_and_changes_nothing` in `crates/tidewater/tests/cluster/doctor.rs`.
