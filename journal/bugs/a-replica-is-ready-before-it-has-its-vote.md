# A replica was ready before it had its vote back

**Found by** `every_disk_can_be_lost_in_turn`, which failed once in CI after many passes. Two sound replicas of three had no leader, and one was listed as voted out.

**Cause.** Since a closed port [counts after 2 s](../when-a-replica-may-go-on.md#shorter-and-fewer-waits), an ordinary restart gets a replica voted out. On its return it called itself ready as soon as it followed the leader.
Its vote came back up to half a second later, by an entry that needs both of the others. An operator who stopped the next replica in that time stopped the ledger until that one was back. The test met this only when a busy machine made its first restart last over 2 s.
An orderly stop had the same gap: it saw that a majority stayed, and left while it was itself still needed.

**Fix.** A replica is not ready while any membership in its log leaves it without a vote. An orderly stop waits until none needs the one that stops. And the leader does not vote out a replica that has just taken an entry, though it has not yet answered a ping.
That last window is a few hundred milliseconds wide, and was only argued.

My first version also listed a replica under `voted_out` before that was committed. Operators take that field to mean that the others can restart, and a test that does so failed in one run of eight. The field is as it was.

**Tests.** `a_replica_that_was_voted_out_stands_in_as_soon_as_it_is_ready` failed at its first run without the fix. `an_orderly_stop_waits_until_…` passed without it for 32 delays, which nearly had me drop that half.
With a slow disk under the entry that gives the vote back, five of twelve delays stopped the ledger.
