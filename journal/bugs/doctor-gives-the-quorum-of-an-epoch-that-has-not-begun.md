# `doctor` gave the quorum of an epoch that had not begun

**Found by** the tester `operators`, a model.

**How it showed.** One of nine gateways was leaving and two were down. `doctor` showed seven up for a quorum of six, and the stop that this allowed halted the chain.

**Cause.** It set the running set's count against the newest epoch's quorum.

**Fix.** The gateway works out the margin of every set that is not over, and its status gives the smallest. `doctor`, a metric and the alert only show that. Where only nodes of 0.4.0 answer, `doctor` says that it cannot tell.

**Cost.** None.

**Tests.** `the_chain_bears_every_stop_that_the_status_allows` in `testing/sim/src/health.rs`, and the case of this file's name.
