# A backup that skips ahead is taken for the gateway's own disk

**Found by** a model that read the store while it fixed [`vouch`](vouch-after-a-second-move.md). An independent test of the operator's tools, which a model ran, found it at the same time and lost a final entry by it.

**How it showed.** The store forgot that its folder was a copy when the log started afresh from a settled checkpoint. A stopped gateway's backup that was over 150 slots old, and skipped ahead before it had its horizon, thus lost that sign for good.
Only peers' memories and certificates could still expose it.

**Cause.** The view is built anew at such a start, and that field was not carried over.

**Fix.** It is. **Cost.** None.

**Test.** The store's `a_copy_that_skips_ahead_still_says_that_it_is_one` was seen to fail without it. The case is `skipping-ahead-forgets-that-a-folder-is-a-backup`.
