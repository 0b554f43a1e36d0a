# A borrower makes the disk read for free

**Found by** a model that read the streams' decoder for missing bounds. It was shown in the state machine only, and was never released.

**How it showed.** A gateway read 1,000 pages of 600 kB in one second for a stranger, where its ration allows about 12. And a request for no stripe was taken. For that the store walks its whole index, on the one thread that also reads for the children.

**Cause.** A loan was charged for what was sent. A range that ends at once has a whole page read, and nothing sent. The set of stripes was a byte that nothing checked.

**Fix.** A loan costs at least what was read for it. A set that is empty or names a sixth stripe is malformed.

**Option that lost.** Giving the store the end of the range. Children share those reads, and the charge bounds any other way to waste one too.

**Cost.** None seen. 20 followers in `common-gap` caught up at 28.9 MB/s, against 28.4 before, in one simulated run each.

**Tests.** `relay::a_borrower_that_takes_little_of_each_page_pays_for_all_that_is_read` and `relay::a_request_for_no_stripe_is_malformed`. Both were seen to fail without the fix.
