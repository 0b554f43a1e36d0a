# A move of all gateways waits if one folder was vouched for

This describes release 0.3.0. [Tickets on the ledger](../moves.md) have since replaced its rules for copies, and `vouch`.

**Found by** an independent test of [the fix for older backups](older-backups-bear-newer-ones-out.md), which a model ran. That fix caused it.

**How it showed.** Two gateways of eight were stopped some slots early, and all were moved. One of the last six had been vouched for, or only renamed. The chain waited, and the others' statuses named `vouch`. Nothing was lost.

**Cause.** That folder is no copy any more, so five copies reach the last slot, which is no quorum.

**Why it stays.** The five and one of the older two are a quorum. They can have run without the gateway on its own disk, and be on backups of that time. Every file is the same in both runs, and in that one a final entry is lost.
To count a vouched folder as a copy would end this wait and allow that loss. Undoing the fix would too.

**Test.** `testing/cases/backups/move-of-all-waits-if-one-was-vouched-for` is expected to fail.
