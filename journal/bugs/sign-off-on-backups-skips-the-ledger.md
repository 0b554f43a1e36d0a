# A sign-off on backups goes on from below the settled log

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** Six gateways of eight started on old backups while the ledger was down, and took a sign-off. The chain gave a final promise for an index that had settled with another entry. When the ledger returned, all eight exited.

**Cause.** A sign-off [waits for the settled log](e9-sign-off-and-forgotten-votes.md) if too few disks are left. A gateway counted its own folder as one, though it did not believe it enough to answer a peer from it. With the two real disks that made three.

**Fix.** One function says whether a starting gateway's votes are believed, for its answers and for its status.

**Cost.** A moved gateway that hears fewer than three disks of eight takes no sign-off until the ledger is back.

**Tests.** `protocol::a_copy_that_is_not_believed_does_not_count_itself_as_a_disk`, and the case `sign-off-on-backups-forks-below-the-settled-log`. Each was seen to fail without the fix.
