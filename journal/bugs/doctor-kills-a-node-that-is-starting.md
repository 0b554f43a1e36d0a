# `doctor` killed a node that was starting

**Found by** the tester `runbooks`, a model.

**How it showed.** A node that was started just after `doctor` exited, since its port was in use.

**Cause.** `doctor` listened on a stopped node's port, to see whether calls arrived.

**Fix.** That check is gone, and the line says that it was not tried. Having the node wait for its port would have added a timer, and left older releases to die.

**Cost.** A closed or taken UDP port shows only once the node is started.

**Tests.** `the_doctor_judges_a_stopped_nodes_folder_and_port_and_changes_nothing` in `crates/tidewater/tests/cluster/doctor.rs`, and the case of this file's name.
