# A batch of reads held pages that no limit counted

**Found by** the independent test of the guards, which a model ran.

## How it showed

One request of 45 KB with 600 `tw_read` calls added 270 MiB to a gateway. Nearly all of its pages were then refused (`testing/cases/overload/batch-of-reads-fills-memory`).

## Cause

A read took the client's turn once for the page and again to encode it. The queue is in order, so all pages of a batch were read before the first was
encoded, and only an encoded page was charged. Subscriptions had the same two steps, and one that ended between them was never charged.

## Fix

A page is read, encoded and charged in one turn, on the reading thread, so the charge does not depend on the caller still being there. It is read only if
the client has room for 1.5 MiB. Pages from the ledger and subscriptions go the same way.

## Cost

A batch gets about 11 MiB of pages, where it could get 12.

## Test

`a_batch_reads_no_more_pages_than_it_has_room_for_and_small_ones_all_pass` in `crates/api/tests/api/hoarding.rs` counts the pages that are fetched from the ledger. It was seen to
fail on the old code. No test covers the charge for a subscription that ends at once.

The case passes: the gateway grew by 118 MiB for four addresses, and by 232 MiB for twelve. Its control got all 2,400 pages.
