# A running feed hangs with no error after a sign-off

**Found by** the tester `t-eth`, a model: `running-feed-hangs-with-no-error-after-a-sign-off`.

**How it showed.** A sign-off dropped final blocks. An adapter that had read them stayed unready and named no cure. A restarted one did.

**Cause.** Both clients took a log that does not continue their final fragment for one node's failure. In Rust, the read that raised the doubt
also reset the count of failures, so not even that was reported.

**Fix.** The reader has the node prove that the final log has passed that fragment by, as a resumed one does, and then ends with `LostCursor`.
A doubt resets no count.

**Cost.** A node that lies so can hold a Rust reader for 5 s in each of its turns.

**Test.** `a_running_reader_is_told_that_a_sign_off_has_replaced_what_was_final`, and its twin in TypeScript's `feed.test.ts`.
