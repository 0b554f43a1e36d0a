# An archive was never used again after its hung volume was mounted anew

**Found by** a model that tested the ledger (N5.1).

**How it showed.** After `umount -l` and a new mount, replicas archived and served nothing until they were restarted.

**Cause.** A call that hangs kept one of the archive's 32 places for ever.

**Fix.** While no place is free, one call at a time is let in without one. Any call that ends frees the places of earlier ones that are a minute old.

**Cost.** Each trial on a dead mount keeps a thread. So the pause between trials is 10 s, or a 64th of the hang if that is longer, and recovery takes as long.
A day's hang keeps about 400 threads until the old mount answers or the replica restarts. An archive has 1,024 at most, and needs a restart if hangs take them all.

**Options that lost.** Freeing each place at its time limit: 32 threads a minute. A fixed pause: any bound on threads is then reached within days. Watching the
mount table: it misses a link that is pointed elsewhere.

**Tests.** `places::calls_that_hang_lose_their_places_…`, `places::a_hang_of_a_day_…`, and the case `archive-never-resumes-after-its-hung-volume-is-mounted-anew`.
