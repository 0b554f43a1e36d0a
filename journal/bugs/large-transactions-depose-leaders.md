# Large transactions deposed sound leaders on slow lines

**Found by** an independent test of the core, which a model ran.

**How it showed.** Twelve gateways had lines of 10 Mbit/s, and one user sent 128 KiB a second. Nine slots of 13 began by takeover (`testing/cases/saving/large-transactions-depose-leaders-on-slow-lines`).

**Causes.** The tester's reading was right: leaders [stopped their signs of life](live-leaders-stop-their-signs-of-life.md). Mending only that changed little in `simulate`. Such a transaction takes over 0.4 s to be saved,
and short messages overtake it, so every timer took it for lost:

| Who | Then sent |
| --- | --- |
| Its gateway, after a probe | The piece again |
| Its gateway, after 0.3 s | An appeal to all, 1.4 MB. Each of them forwarded it too. |
| Each witness, after 60 ms | A fetch, which the leader answered whole, and again 40 ms later |
| The leader | The fragment again, whole, to each witness |

**Fix.** `Line` says how long the largest transaction of the last minute needs on a line that is known to be narrow, and those timers and the failure detector wait that much longer. An unstated rate is known only once the line has run full. So probes,
repeats and appeals allow for a message of over 64 KiB on any line, and a leader answers no fetch for a fragment that it is still dealing.

| Needless takeovers in ten slots of `simulate`, four seeds | Rate stated | Unstated |
| --- | --- | --- |
| Before | 7, 8, 7, 8 | 8, 8, 7, 7 |
| With those waits | 1, 0, 0, 0 | 0, 1, 0, 0 |

The one with a stated rate was a silence behind a large piece, so a silence may last one crossing longer too.

A first version allowed for 128 KiB whatever the traffic. A takeover on overloaded lines then took 2.4 s, which `a_chain_on_lines_far_too_slow_for_its_load_goes_on_saving` showed.

**Cost.** For a minute after such a transaction, at 10 Mbit/s a dead leader is given up on 0.1 s later, a useless one 0.7 s later, and a lost fragment is fetched 0.4 s later. Those are 0.25, 1.9 and 1 s at 4 Mbit/s or less. On any line, a gateway whose oldest transaction has 128 KiB appeals
0.4 s later if it is shut out.

**Test.** `large_transactions_on_slow_lines_depose_no_leader`, which is the stated column.

**Left open.** Transactions that come at random times sometimes come three at once. At 10 Mbit/s that can still cost a turn, and the takeover's fetches the next one: 0, 1, 0 and 10 needless takeovers in 15 slots with a stated rate, and 2 to 11 without.
At 6 Mbit/s little is saved. `bursts_of_large_transactions_on_slow_lines_depose_no_leader` is expected to fail.

**A second attempt failed.** A trace of that test showed why. Most gateways never learn their line's rate, so one dealt transaction overflows the line's queue, and the failure detector allows no time for it.
Then come whole fetches, appeals to all, and the leader's repeats of 1.3 MB, which fill the lines for seconds. `4c10551e` has four switches.

| Variant, with the rate unstated | Takeovers with seeds 1 to 6 |
| --- | --- |
| None | 6, 4, 3, 5, 4, 5 |
| A: on a quiet chain, all timers take an unmeasured line for 10 Mbit/s | 4, 0, 3, 6, 1, 2 |
| A, and C: they allow for three large transactions | 5, 0, 1, 1, 0, 2 |
| A, C, and B: repeats are dealt | 4, 0, 2, 1, 0, 1 |
| A, B, C, and D: one large fragment at a time | 5, 0, 2, 4, 2, 1 |

None ends the takeovers, and A slows real ones on every quiet chain that has seen a large transaction. So none was kept. A fix probably needs the transport to pace a long urgent message before it knows the line.
