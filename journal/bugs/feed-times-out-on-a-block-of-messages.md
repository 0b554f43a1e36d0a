# The feed never passes a full block of messages on a slow line

**Found by** the tester `apps`, a model, on 0.4.0.

**How it showed.** At 600 kbit/s a block's messages take 8 s. `tidewater feed` gave up after 5 s, and began again for ever.

**Cause.** The Rust client gave every JSON call a total time. Only the binary pages were timed by silence and by what the line had shown.

**Fix.** `tw_messages`, `tw_ledger` and `tw_fate`, whose answers can be as large as a page, are now timed as pages are. TypeScript timed the silence already.

We did not do so for every call. A node that trickles could then hold a send for 15 s or more, where it now loses its turn after about one.

**Cost.** A node that trickles one of those three answers is left after 15 s or more.

**Test.** `feed::messages_that_keep_coming_are_waited_for` failed before the fix. The case `feed-never-passes-a-full-block-of-messages-on-a-slow-line` came out right, in 9.4 s.
