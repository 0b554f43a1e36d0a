# Sound leaders are deposed in a row after two attempts at a takeover

**Found by** an independent test of the takeover fixes, which a model ran. [E5's fix](e5-takeovers-fail-on-slow-lines.md) caused it.

**How it showed.** With round trips of 200 ms and transactions of 100 KB, a leader and its successor were killed. The next one or two sound leaders ordered a few transactions each and were deposed. Users were refused or waited over 10 s.

**Cause.** A window of 8 KiB served one gateway in each trip, so a quorum starved and gave up. That takeover kept the lines in doubt, and the next leader started as small.

**Fix.** That of [the distant users' waits](distant-users-wait-after-two-attempts.md), and two things more. A small window grows to at least twice what it has just carried, so one large transaction opens it.
And while the lines are in doubt, a leader gets 0.6 s more to order a gateway's transactions. We did not measure these two apart from the rest.

**Cost.** After two takeovers in a row, a leader that orders nothing of a quorum's keeps its turn 0.6 s longer.

**Test.** `two_dead_leaders_in_a_row_cost_no_distant_sound_one_its_turn`. With its settings, the program from before the fix refuses transactions in both of its runs.
In the case `sound-leaders-deposed-after-two-attempts` no leader was deposed and nothing refused, in one run. `simulate` with 16 and with 32 gateways has no needless takeover, where it had one and two. The case's control is right too.
