# A replica with a hung disk was bound into every quorum

**Found by** the tester `t-ledger`, a model.

**How it showed.** One disk of three hung, and another replica was away for 40 s. After its return nothing settled until the disk answered.

**Cause.** The leader [voted the absent one out](../voting-a-replica-out.md) because it still heard the hung one. A membership counts from the moment that it is in the log.

**Fix.** Before it binds anyone, the leader writes an empty entry, waits until each of them has taken it, and looks again at who is silent.

**Cost.** One more commit and 0.2 s for each binding, also at an orderly stop. A disk that hangs between the two entries is like one that hangs after them.

**Test.** `a_replica_whose_disk_hangs_is_not_bound_while_another_is_away`. The case is `settlement-stops-when-a-replica-reboots-beside-a-hung-disk`.
