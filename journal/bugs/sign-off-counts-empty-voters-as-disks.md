# A sign-off counts gateways on empty disks as disks

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** With the ledger down, three gateways of eight lost their disks. They voted again, but could not fetch the log, whose start the others had pruned. Then the other five lost theirs. The sign-off was taken, and the chain began again at index 0, below its settled log.

**Cause.** A sign-off [waits for the settled log](e9-sign-off-and-forgotten-votes.md) if too few gateways remember. That test asked who can bound the forgotten votes, which takes only a horizon. It did not ask who holds the log.
A gateway that had signed off counted too, and so opened the way for the others.

**Fix.** The sign-off also waits unless every quorum has a member in reach that holds all that it may have voted to make final. After a lost disk that is so once its log has passed its horizon. Presences show that, and a gateway that is starting says it.

**Cost.** When disks are lost in waves, a sign-off needs the ledger more often.

**Tests.** `protocol::gateways_that_vote_on_empty_disks_count_only_once_they_have_fetched_the_log`, and the case `sign-off-counts-empty-voters-as-disks`. Each was seen to fail without the fix.
