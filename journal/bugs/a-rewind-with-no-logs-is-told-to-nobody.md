# A rewind of an open Ethereum block with no logs is told to nobody

**Found by** [the check of the open block](../ethereum-open-block-check.md).

**How it showed.** A plain transfer had its receipt, and a rewind undid it before its block closed. No head repeated and no log was removed, so no subscriber could know.

**Cause.** Notices came only from closed blocks and from logs.

**Fix.** After every rewind, `newHeads` repeats a number. If no closed block was undone, it gives the head again. That goes by the driver's count of rewinds, since the subscribers' task can miss a whole open block between two reads.
A subscription to the open block's transactions would say which ones were undone. It was not built, since it would send every transaction to tell of a rare event.

**Test.** `a_rewind_of_an_open_block_with_no_logs_is_told` was expected to fail, and now passes with more cases.
