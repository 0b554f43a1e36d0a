# `doctor` passed a node that lacks the coming rules

**Found by** the tester `t-ops`, a model.

**How it showed.** The new program was installed, a follower still ran the old one, and version 6 was scheduled. `doctor` found nothing wrong, and the node stopped serving at that slot.

**Cause.** It compared the chain's rules with its own, and not with the running node's.

**Fix.** It compares both.

**Tests.** `a_node_that_still_runs_an_older_program_lacks_the_rules` in `crates/tidewater/src/operator/doctor/ledger.rs`, and the case of this file's name.
