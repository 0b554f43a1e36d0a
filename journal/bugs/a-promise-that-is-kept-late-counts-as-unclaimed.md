# A promise that is kept late counts as unclaimed

**Seen.** `sim::a_gateway_that_loses_its_disk_still_has_its_users_paid` counted one lost promise without a claim, among 90.

**Cause.** No claim was missing. The promise gave index 658 in a slot that was signed off, and the transaction was ordered again in a later slot, by chance at index 658. The checker had noted the promise as lost while that index
was vacant, and never took that back.

**Fix.** It no longer counts a promise that the settled log keeps. A claim from the time of the vacancy still counts as due.
