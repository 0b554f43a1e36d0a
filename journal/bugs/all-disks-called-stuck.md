# Syncs of 0.8 s on all gateways leave none ready

**Found by** an independent test of the fix for slow disks, which a model ran. It was there before that fix.

**How it showed.** All eight gateways' syncs took 800 ms. Each said that its disk was stuck or full. Sends took 3 to 9 s, timed out or were refused. With 300 ms all stay ready.

**Cause.** `Context::disk_is_stuck` holds once a vote has waited 1 s for the disk. One that comes during a sync waits for two, so syncs of over 0.5 s count as stuck. The manual said 2 s.

**Why it stays.** No fix was built. The second could count from the end of the last sync, which only moves the limit to syncs of 1 s. But the same verdict keeps a single such gateway from leading and from being counted on as a witness,
so any looser limit would let one bad disk slow every user. The verdict would have to compare with the others' disks, as [the one for readiness](first-slow-disk-stays-unready.md) does. Nothing is lost meanwhile.

**Test.** `testing/cases/disks/syncs-of-800-ms-leave-no-gateway-ready` is expected to fail.
