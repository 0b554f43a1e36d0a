# After a gap of slots, a fragment that had lost counted as part of the log

**Found by** the tester `core`, a model, as a lead from reading.

**Cause.** `Seen::includes` took a fragment for too old to matter if it lay below the oldest final one that it remembered. After a long stall that is the first of the new slots.
So a gateway did not send again what had lost a few slots before, though it had not expired, and a leader ordered batches that relied on it.

**Fix.** A fragment is too old only once its entries must have expired.

**Test.** `a_fragment_that_lost_before_a_gap_of_slots_does_not_count_…`. It was not shown on processes.
