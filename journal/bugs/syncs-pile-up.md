# Syncs piled up on a disk that serves one at a time, and promises left without a record

**Found by** an independent test of the clients' and the API's fixes, which a model ran. [The fix for slow disks](slow-disk-delays-a-ready-gateway.md) caused it.

**How it showed.** One gateway's syncs took 50 ms each, one after another, at 100 transactions a second. Its users waited over 2 s at p99, it stopped voting, and 567 of 2,000 promises
left with no record in its folder (`testing/cases/disks/one-sync-at-a-time-queues-promises-for-seconds`).

**Cause.** A batch began every 20 ms, up to 64, whether or not the disk kept up. The queue passed the 2 s after which a disk counts as hung, and the journal's syncs waited in it.
We had tried only disks that serve slow syncs side by side.

**Fix.** At most two batches are open. The second starts after half the time that the last sync took, so that the two spread evenly.

**A regression.** An answer now also waited for its turn, and that counted toward the 2 s. A further independent test, which a model ran, made syncs take 1.6 s side by side, and 184 of 400 promises
left with no record (`testing/cases/disks/syncs-of-over-a-second-let-promises-leave-unrecorded`). The 2 s now run from the start of the oldest open batch. See `the_wait_for_its_turn_does_not_count_against_a_sync`.

**Cost.** On a disk that does serve syncs side by side, an answer waits for up to one and a half of them, not one.

**Test.** `syncs_do_not_pile_up_on_a_disk_that_is_behind`.
