# A gateway with a full disk counted as up

**Found by** the tester `runbooks`, a model.

**How it showed.** Of eight gateways one was down and one had a full disk. `doctor` said seven, the manual allowed a stop, and the chain halted.

**Cause.** The status counted every gateway that it heard. The alert on the quorum used the same number.

**Fix.** The count now comes from each peer's condition, in `attendance.rs`. A gateway counts if it says that it is fit, is not convicted, and holds what this one had a second earlier.
A gateway that is heard but hears nobody calls itself fit, so its word alone would not do. A gateway is also unready once nothing has become final for 3 s and too few can vote.

Readiness does not go by the count alone. One that is stopping or catching up may still vote, and all gateways would turn their users away together.

**Cost.** `gateways_alive` is lower while gateways restart, stop or catch up, and 0 at the end of the schedule.

**Tests.** `the_chain_bears_every_stop_that_the_status_allows` in `testing/sim/src/health.rs`, and the case of this file's name.
