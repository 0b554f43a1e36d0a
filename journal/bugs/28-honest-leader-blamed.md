# Bug 28: after a sign-off, a sender was told that its honest leader lied

**Found by** the independent check of clients' records, which a model ran.

**How it showed.** A `tw_submit` that waited for `final` lost its index in a sign-off. Its `unknown` said "its leader signed a conflicting
fragment, which has won".

**Cause.** The gateway named a lie whenever another entry had the index. It knows only that the index is taken.

**Fix.** The message says that, and that the transaction may be ordered again. The Rust client's `Update::Rewind` was documented with the
same guess.

**Cost.** None.

**Test.** `api::a_wait_whose_position_is_taken_blames_nobody`. I saw it fail with the old message.

**Case.** `testing/cases/sign-offs/honest-leader-blamed-after-a-sign-off` passes, with and without `--control`.
