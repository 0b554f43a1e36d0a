# Slow subscribers shut other readers out

**Found by** the tester `t-guards`, a model.

**How it showed.** 120 addresses subscribed from the log's start, and read 25 kB/s each. Another user's reads of settled entries were refused for `buffer_bytes`.

**Cause.** Each subscription holds two pages of 1 MiB until its line has taken them, so forty fill the room for pages.

**Fix.** Once an eighth of `buffer_bytes` is in use, untrusted subscriptions get pages of a sixteenth of the size, or of one fragment if that is larger.

**Cost.** Subscribers that catch up on a busy node check more certificates.

**Tests.** `hundreds_of_slow_subscribers_leave_room_for_a_page` in `crates/api/src/quota/tests.rs`, and the case of this file's name.

The tester `b-evm`, a model, showed that 120 are still enough with fragments of 200 KiB, since a page is at least one fragment (`slow-subscribers-of-full-fragments-shut-other-readers-out`).

## A room of their own

No size of page helps against enough readers. So `crates/api/src/quota/pages.rs` times each page. A client that takes over half a second for one is slow for a minute, and for as long as it waits. Slow clients get pages only until half of
`buffer_bytes` is in use, which leaves 16 MiB to the others.

A crowd shows itself slow only once it has its first pages, and on thin lines those stay for minutes. So a reader that is not slow and finds no room displaces the oldest pages that have waited for over `stall_ms`.

**Not chosen.** A page could be dropped while its socket is full, and read again. But its evidence changes as the log settles, so the second half would not fit the first.

**Cost.** Slow readers share 64 MiB, where they had 80. One that takes over 10 s for a page can lose its connection on a full node.

**What stays.** A new reader cannot be told from the members of a crowd that has just come, and competes with them until each has had a page. By the sums that is up to 10 s for each 80 addresses.
`a_thousand_slow_subscribers_leave_room_for_a_page` is still expected to fail.

**Tests.** `slow_readers_take_turns_…` and `overdue_pages_make_way_…` in `crates/api/src/quota/tests.rs`. In the case with full fragments, none of 20 reads is refused where all were, and all 120 subscribers stay.
120 slow callers of `tw_read` filled the room in only one run of six, since loopback's socket buffers take whole pages. That run was on this code: one read of 20 was refused, and 53 callers were displaced.

**The room of their own shut a fast reader out,** as the tester `b-edge`, a model, showed with `one-waiting-batch-shuts-a-fast-reader-out`. A page that waited for the rest of its batch made its reader count as slow.
Such a page is no longer timed (`a_page_that_waits_for_the_rest_of_its_batch_…`). A reader whose line really stalls once still counts as slow for as long as it is refused.
