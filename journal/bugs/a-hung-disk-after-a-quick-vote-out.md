# A disk that hangs just after a quick vote-out stops settlement

**Open.** It is the [cost that was foreseen](../when-a-replica-may-go-on.md#shorter-and-fewer-waits) for voting a replica out after 2 s, here shown on real processes.

**How it shows.** One replica of three is killed. Five seconds later another's disk hangs, and the first is started again. Two replicas then run on working disks, and nothing settles. On 0.5.0 the same case settled after 13 s, since it takes 30 s to vote a replica out.

**Cause.** The vote-out makes both of the others part of every quorum. The entry that lets the first back in needs the one that hangs.

**What ends it.** The disk's return, or a start of that replica on a new one. In three trials the ledger settled within 6 s of that start, and lost nothing. `tidewater rejoin` does not apply, since no replica is starting.

**Why it stays.** The quick vote-out lets a second replica crash and restart soon after a first, which is likely to be the commoner pair of faults.

**Test.** `settlement-stops-when-a-disk-hangs-seconds-after-a-crash`, which is expected to fail.
