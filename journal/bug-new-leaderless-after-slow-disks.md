# The ledger stays without a leader after slow disks have recovered (open)

**Found by** an independent test of the fixes to the ledger's slow disks, which a model ran. [The longer wait in elections](bug-new-no-leader-on-slow-disks.md) caused it.

**How it showed.** Five replicas' syncs took 7 s, and two leaders were killed in turn. Once the disks were sound, orders waited 33 s more. The program before took 0.24 s.

**Cause.** A replica waits for eight of its own syncs before it stands. It writes nothing meanwhile, so it does not learn that its disk has recovered.

**Why it stays.** No fix was tried; a write during the wait should end it. The longer wait stays, since nothing settled on very slow disks without it.

**Test.** `cases/ledger-stays-leaderless-after-slow-disks-recover` is expected to fail.
