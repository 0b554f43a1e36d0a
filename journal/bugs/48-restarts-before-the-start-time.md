# Bug 48: restarts before the genesis time stop saving

**Found by** the independent test of the operator's tools, which a model ran.

**How it showed.** On a chain whose start time was an hour ahead, saving stopped after 10 to 15 restarts, with all gateways up and no reason given. It resumed at the start time.

**Cause.** Each restart uses up a slot, a slot may start at most 16 early, and before the genesis time the slot that is due stays 0.

**Fix.** Until then the chain's lead over the clock counts as a head start, as after wrong clocks, so the 16 count from the running slot. From the genesis time on the leader keeps the log until the clock has caught up.
The report suggested taking nothing before that time, but the manual promises saving.

**The rest.** An independent test, which a model ran, then used up the first schedule with about 90 restarts, since the ledger sealed no block before the genesis time. The leader of slot 0 posts batches all that while, so the inbox knows
how far the chain has come. When that is within half a lookahead of the schedule's end, the ledger seals a block early, by an appended command, and counts the lookahead from the chain.
Replicas and clients do not take that block for overdue until after the genesis time ([the TypeScript client did at first](typescript-takes-an-early-block-for-overdue.md)).

**Cost.** The first leader after the genesis time keeps the log for 2 s for each slot used up.

**Test.** `restarts_before_the_genesis_time_do_not_stop_saving` in the simulator. It was seen to fail without the fix.

`testing/cases/clocks/restarts-before-the-start-time-stop-saving` saves after each of 24 restarts, with or without `--control`.

`before_the_genesis_time_the_schedule_is_kept_ahead_of_the_chain` is the inbox's test of the command, and does not build without it. With a lookahead of 24 slots, `testing/cases/clocks/restarts-before-the-start-time-use-up-the-schedule`
stopped saving after 15 restarts before the fix. With it, it saved after each of 35, and all replicas stayed ready. The case as written was still saving in slot 362, twice the first schedule, but its 199 restarts of about 6 s each did not end within the runner's 20 minutes on a busy machine.

## While the first leader is down

**How it showed.** Before the genesis time only the leader of slot 0 posted. With that one down and a lookahead of 24 slots, saving stopped after restart 24.

**Fix.** Until that time the leader of the last checkpoint's slot posts, and the replicas judge its turn by that slot. The earlier guess was that this needs a new rule of the inbox. It does not, since a stored batch carries the time that it is judged by.

**Cost.** Before the genesis time a gateway posts while it leads, and replicas of earlier programs refuse those batches.

**Test.** `before_the_genesis_time_the_leader_of_a_checkpoints_slot_may_post_it`, seen to fail without the fix. The poster's half is shown by `testing/cases/clocks/schedule-runs-out-early-while-the-first-leader-is-down`.

## A lead that outlasts the genesis time

An independent test of the early block, which a model ran, found that the ledger published ahead of the chain only before the genesis time. After it the lookahead counted from the clock again, while the chain kept its lead.
With a lookahead of 12, 45 restarts before that time and 10 after it stopped saving for over 40 s.

**Fix.** The state notes the chain's lead at its first ordinary block. From then on the lookahead counts from the chain, for up to that lead. With no such bound, a quorum on wrong clocks could have had any amount of schedule published.

**Cost.** An appended command that seals, version 5 of the snapshot, and rules number 4, so all replicas restart together.

**Test.** `the_schedule_follows_the_chain_as_far_ahead_of_the_clock_as_it_was_at_the_genesis_time`, which fails with the earlier commands. The case is `lead-from-before-the-genesis-time-outruns-the-schedule`.

## Spent postings kept out new ones

That case failed again once uploads were tied to no turn: nothing settled after the first ordinary block. The ledger's leader kept the postings of the eight highest slots. Those from before the genesis time
carry the chain's slots, 41 to 48 here, and later ones the clock's, from 0. So each new posting was acknowledged and dropped. A posting that the inbox has passed is now forgotten first.
