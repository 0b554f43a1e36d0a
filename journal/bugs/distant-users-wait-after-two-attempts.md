# Distant users wait for seconds after two attempts at a takeover

**Found by** an independent test of the takeover fixes, which a model ran. [E5's fix](e5-takeovers-fail-on-slow-lines.md) caused it.

**How it showed.** With round trips of 200 ms on unlimited lines, a leader was killed, and its successor 0.1 s later. The median wait was 3 to 6 s for some 5 s, and transactions were refused as overloaded.

**Cause.** Any two attempts put the lines in doubt, even if the first failed because its leader was dead. The next leader then started with a window of 8 KiB, which grew by a half, or by an eighth and a step, in each trip.

**Fix.** An attempt whose leader was never heard does not count, nor does the one that every chain begins with. And a window that starts small grows fourfold in each trip, until it meets a queue of 50 ms or has its usual size.

In `simulate`, with 14 gateways, the p99 was 3.4 s. The faster growth alone gave 2.4 s, and both together 1.08 s, as before E5's fix.

**Cost.** On slow lines, doubt comes later if a successor is not heard at all. E5's test had a longest gap of 2.9 s with the faster growth alone, and 3.2 to 3.4 s on drafts with both.
Two takeovers in a row by live leaders still start small: with transactions of 100 KB the p99 was 2.3 s, against 1.1 s before E5's fix and 8.7 s with it.

**What is left.** At this distance the first attempt's 250 ms can run out before a live successor is heard. The next attempt then puts the lines in doubt. With transactions of 100 KB and one dead leader, the successor lost its turn
in four of eight runs of `simulate`, with a p99 of 2.3 to 3 s and no refusal. Before E5's fix it did in one of eight, with 1.6 s. It was [traced and mended](live-leaders-stop-their-signs-of-life.md) later. With a second leader killed just after, the p99 was 6.1 s.

**Tests.** `a_window_that_starts_small_opens_in_a_few_trips_unless_it_meets_a_queue` and `neither_a_chain_s_first_attempt_nor_a_dead_successor_puts_the_lines_in_doubt`, both seen to fail without the fix.
`the_patience_with_silence_grows_while_takeover_follows_takeover` has its successors heard, with the same limits.
In the case `distant-users-wait-for-seconds-after-two-attempts`, the worst second's median was 0.7 s and nothing was refused, in one run. Its control is right too.
