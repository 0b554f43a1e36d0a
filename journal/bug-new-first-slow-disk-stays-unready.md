# A gateway whose disk slowed first stayed unready after all were as slow

**Found by** an independent test of the clients' and the API's fixes, which a model ran. [The fix for slow disks](bug-slow-disk-delays-a-ready-gateway.md) caused it.

**How it showed.** Two gateways' syncs went to 300 ms, and 6 s later all others' did. In two of four runs one of the two was still not ready 25 s later, though its users were served as fast as any.

**Cause.** Only a late sync renewed the time that counts as on time. Once trips had grown to match the disk no sync was late, so the old time stayed.

**Fix.** The verdict ends once trips have matched the disk for 5 s. The report suggested that one such trip should do. But a takeover gives one, and readiness would come and go.

**What is left.** A gateway that has lost all its users sees no trip. It stays unready until its disk heals or a user comes. Its disk is slow, so that is no wrong answer, and the others stay ready.
A further test saw that in one run of four of `cases/sound-gateway-stays-unready-when-all-disks-are-slow`, which is expected to fail.

**Test.** `a_disk_that_slowed_first_is_no_longer_slow_once_all_have_been_for_a_while`.
