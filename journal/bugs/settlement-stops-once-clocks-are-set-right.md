# Settlement stopped once clocks that were an hour ahead were set right

**Found by** the tester `weather`, a model, in 0.4.0.

**How it showed.** All clocks were an hour ahead for 45 s. Afterwards every node was ready and saving, and nothing settled.

**Cause.** Turns to post go by the slot of the ledger's time. The log stays an hour ahead, and gateways keep only the epochs near its end. So none knew that it had a turn. After a longer error the replicas forget that epoch too,
and could verify no posting.

Reading for the same mistake found two more:

- A piece keeps the time of its offer, which must not lie after the posting's turn. One that was offered just before the time went back counted as arrived, and was not usable until the time had returned.
- A node wrote the latest block to disk once a second by the blocks' own times, which rise by a millisecond a block after such a step. So it wrote one block in a thousand.

**Fix.** When the time's own leaders are forgotten, turns go round the last 32 slots up to the checkpoint, still at the pace of the ledger's time (`turn_shift_slots`). The leading replica takes either kind of turn.
It puts the time by which it has judged into the command, as it already did before the genesis time, so no rule of the ledger's state changes. An offer counts as no later than now. Blocks are written by the monotonic clock.

**Considered.** Keeping the time's epoch in each gateway would have passed the case, but not an error that the replicas have forgotten, nor a set that has changed since. Always shifting the turns is simpler, but replicas of 0.4.0
would refuse postings that they take today.

**Cost.** None. The shifted turns work once the leading replica has this fix.

**Tests.** `a_log_that_wrong_clocks_have_taken_a_day_ahead_goes_on_settling_once_they_are_right` and `a_piece_that_was_offered_before_the_time_went_back_is_taken_by_the_next_posting`. The case is
`settlement-stops-once-clocks-an-hour-ahead-are-set-right`.
