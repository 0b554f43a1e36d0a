# `tidewater claim` gave up if its only node restarted

**Found by** a second independent check of clients' records, which a model ran, as a lead. A test confirmed it for the client's calls.

**How it showed.** One failed connection ended the command, though its claim might be recorded.

**Cause.** Each of its three steps took an error with no retry time for the end.

**Fix.** Each step tries again until its timeout. `claim` and `payment` came with [bug 55](55-claim-never-returns.md), and the test showed that
`is_late` was left.

**Cost.** With a wrong URL, the command fails only at its timeout.

**Test.** `api::each_step_of_a_claim_outlasts_a_node_that_is_down`. I saw it fail on `is_late`. I did not restart a real node under the command.
