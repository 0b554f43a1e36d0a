# Slow subscribers shut other readers out

**Found by** the tester `t-guards`, a model.

**How it showed.** 120 addresses subscribed from the log's start, and read 25 kB/s each. Another user's reads of settled entries were refused for `buffer_bytes`.

**Cause.** Each subscription holds two pages of 1 MiB until its line has taken them, so forty fill the room for pages.

**Fix.** Once an eighth of `buffer_bytes` is in use, untrusted subscriptions get pages of a sixteenth of the size, or of one fragment if that is larger.

**Cost.** Subscribers that catch up on a busy node check more certificates.

**What stays.** Enough slow readers still fill the room: by the sums, about 500 subscribers, or 170 if all fragments have 100 kB. Readers by `tw_read` hold a full page each, as before.

**Tests.** `hundreds_of_slow_subscribers_leave_room_for_a_page` in `crates/api/src/quota/tests.rs`, and the case of this file's name.

The tester `b-evm`, a model, showed that 120 are still enough with fragments of 200 KiB, since a page is at least one fragment (`slow-subscribers-of-full-fragments-shut-other-readers-out`).
