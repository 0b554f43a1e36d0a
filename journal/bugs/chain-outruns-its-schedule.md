# A chain that got ahead while the ledger was down outran its schedule

**Found by** a model, as a gap in [the fix for restarts before the genesis time](48-restarts-before-the-start-time.md).

**How it showed.** In a test of the inbox, a chain stood in its last published slot, and the ledger published more only as the clock went on.

**Cause.** The ledger noted the chain's lead once, in its first block. The backlog that showed the lead came later.

**Fix.** Under version 6 the lookahead counts from the chain's slot whenever the lead is more than takeovers explain. Without the ledger a chain can gain only what was published, so that much is followed, and no more.

Older versions cannot have this, since their replicas must publish the same epochs as 0.4.0 does.

**Cost.** While a quorum's clocks are ahead, up to twice the schedule is published, so a change of the set takes that much longer.

**Tests.** `the_schedule_follows_a_chain_that_got_ahead_while_the_ledger_was_down` and `a_chain_that_takes_every_published_slot_gets_at_most_twice_the_schedule`. It was not run on real processes.
