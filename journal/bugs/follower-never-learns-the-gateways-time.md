# A follower that started with its chain never learnt the gateways' time

**Found by** `a_replica_speaks_json_rpc_as_a_gateway_does_and_both_compare_their_clocks`, which failed twice on a busy machine.

**How it shows.** `tidewater_clock_ahead_of_gateways_seconds` stays unknown, so the node cannot say whether its own clock or the ledger's is off. The test does not name the node. That it was the follower follows from the code.

**Cause.** A follower leaves the ledger alone, and reads the time again only if it doubts it. A replica knows the gateways' time once a quorum has reported. A follower that had asked before that never asked again.

**Fix.** It also asks while it lacks the gateways' time. That costs one call for each block, until a quorum reports.

**Test.** The one above, which shows the fault only when the follower wins that race. No test forces it.
