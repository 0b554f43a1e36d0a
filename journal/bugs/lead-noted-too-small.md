# The ledger notes too small a lead if it is down at the genesis time

**Found by** a reading of [the fix for the chain's lead](48-restarts-before-the-start-time.md), which a model did. It is shown in the inbox's tests only.

**How it shows.** Restarts before the genesis time use up slots while the ledger is down, and it returns after that time. From then on the schedule reaches that many slots less far beyond the chain.
If they were about a whole lookahead, further restarts can stop saving until the next epoch is published. It ends as the clock catches up.

**Cause.** The lead is noted once, at the first ordinary block, from the last batch. That block is sealed before the backlog is posted.

**Tried on paper.** To note the lead at the first batch instead fails if the backlog takes several. To let it grow with every batch lets a quorum on wrong clocks have any amount of schedule published.
To bound it by the end of the schedule at that first block should work. It needs a new command, a new snapshot version and a restart of all replicas together, and was not built.

**Test.** `the_schedule_follows_a_chain_that_got_ahead_while_the_ledger_was_down` is expected to fail.
