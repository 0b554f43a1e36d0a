# One stale node made `log --level saved` print a lost branch, or fail

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** After a sign-off, with a sound node and one that was still cut off, `log` printed four lost entries with success. Once the sound log had
grown, it waited for a minute and failed. The fix of bug 25 brought this in; the release does not have it.

**Cause.** A range ended at the greatest saved length that any node proved. Receipts prove that entries were saved, and not that they still stand.

**Fix.** At the saved level a range first takes the latest checkpoint that any node proves. A length whose last fragment that checkpoint has outrun does
not count, and a page with such a fragment is refused. Subscriptions use the same rule to rewind.

**What stays.** The checkpoint is taken at the start. A branch whose loss no listed node proves by then can still be printed, as the saved level allows,
or make the command fail after its timeout.

**Cost.** One more call to each node, alongside the others.

**Test.** `api::a_range_ignores_a_saved_tail_that_a_checkpoint_has_outrun`, with four shapes of the sound log and both orders of the nodes.
I saw it fail before the fix, with the lost entries read.

**Case.** `testing/cases/reading/log-fails-because-one-node-is-on-a-lost-branch` passes, with and without `--control`, in one run of each.
