# The ledger's leader is never replaced when only its line gets long

**Found by** the tester `b-ledger`, a model, in [the new elections](../ledger-elections.md). No release has it.

**How it showed.** With 800 ms each way on the leader's line alone, no block was sealed and no election began.

**Cause.** Raft takes entries only within a lease of 1.5 s, which that round trip exceeds. The limits of silence and of probes had begun to grow with the round trip, so nothing saw a fault.

**Fix.** A link counts for a replica's fitness to lead only if it is short enough for the lease (`raft/contact.rs`). A replica whose majority is over 1 s away, there and back, leaves the lead to one whose majority is within 0.75 s. If all are far, nobody gives way. Silencing every leader whose lease has lapsed would bring back the needless elections on lossy links.

**Cost.** The others still wait twelve of the long round trips before they elect, which is 25 s at most.

**Tests.** `a_replica_that_is_too_far_for_the_lease_yields_to_one_that_is_near`, and the case `settlement-stops-when-only-the-leaders-line-gets-long`.
