# Bug 27: a recent bad index is not rebuilt

**Found by** the independent test of storage, which a model ran.

**How it showed.** After one flipped bit near the end of an index of the last 33 slots, a gateway started without a word. `tw_lookup` was null for
settled transactions that `tw_promise` served from the same disk, and no later start mended it.

**Cause.** The start's check read only the rows that it was about to replay. A look-up reads the pages of keys, which follow them in the file.

**Fix.** The start checks every page of each index that reaches into those slots, including the rows before them, and rebuilds from the first bad one.
Older indexes, and a follower's, are not read at a start, as the manual says. There `tw_outcome` answers that it cannot tell.

**Cost.** A gateway's start reads 8 more bytes for each transaction of its last 33 slots. Not timed.

## Test

`damage_to_any_page_of_a_recent_index_is_mended_at_a_gateways_start` flips a bit in every 4 KiB of every index in turn, and looks every id up. It was seen to fail without the fix.

The case `recent-bad-index-not-rebuilt` passes, with and without `--control`.
