# Settlement fell behind on far links with heavy loss

**Found by** the tester `b-history`, a model, after [the fix for jitter](jitter-on-the-ledgers-links-stalls-settlement.md).

**How it showed.** Packets to and between replicas took 40 to 100 ms, and 20% were lost. At 1 MB/s, promises waited 48 to 70 s, and under a third settled in time. At a steady 370 ms with no loss, no block was sealed.

**Causes.** The transport kept pace, but the limits above it were made for short lines. Each connection now measures its mean round trip, and twelve of those are its *repair time*: about what a packet needs that is lost six times.

| Cause | Fix |
| --- | --- |
| A call was given up after 800 ms or four round trips. That cost its connection, and sent calls through another replica for 30 s. | It waits for the repair time more while packets arrive, and for six round trips if none do. |
| A caller that lost interest after 700 ms retired the connection too. | That takes the repair time more. |
| Calls between replicas measured no round trip, so a heartbeat ended after 500 ms. | They measure it. |
| Raft has one heartbeat out at a time, so its lease of 900 ms lapsed. The leader then refused entries, and was silent for 1.8 s. | [Elections go by the round trip](../ledger-elections.md), and an entry waits for the next heartbeat's answer. |
| Probes, reads that confirm the majority, commits and hellos had fixed limits. | Each adds the repair time. |
| A reading of another replica's clock was dropped after 500 ms, so far replicas that started never learnt the time. | It may take a round trip more, and is corrected by half of its time. |
| The poster took repairs for a slow line, and cut its pieces to 64 KB. It ended them with its duty, and its successors sent them again. | A piece is in time for the repair time more. Until then it goes on, and successors leave it alone, except in every fourth slot. |
| Two looks at the ledger in a row outlasted a poster's turn, so it filled no old gap. | A new poster looks at once. |

**Measured.** The longest wait of a saved promise, with blocks of 12 s and the case's load, whose limit is 35 s. Each is one run, four at once on four cores, at a load average of about 400. The links were short until the load began.
The program was `46b6d155`, by mistake without the waits for a vote's sync. Those hold nothing up between elections.

| Each way | No loss | 20% loss |
| --- | --- | --- |
| 0 ms | | 14 s |
| 0 to 20 ms | | 16 s |
| 0 to 100 ms | 14 s | 30 s |
| 40 to 100 ms | | 21 s |
| 75 to 175 ms, in order | | 27 s |
| 75 to 175 ms | 16 s | **48 s** |

**Still open.** The last point fell behind at first, and had caught up after a minute. On a draft, 150 to 250 ms with that loss did the same (40 s), and 370 to 470 ms was still 25 to 48 s behind when its run ended.
A trace of a real run showed four causes, all in a connection's first seconds on the new path:

1. The shortest trip is up to 10 s old, so the new delay passes for a queue, and the window is halved repeatedly.
2. A noisy first trial of the loss leads to a second, after which the window grows slowly where it should double.
3. Until the loss is known to be the path's own, the send buffer keeps the window half empty.
4. A poster ends pieces that have taken about 5 s. A successor, whose window is as small, begins them anew. One was begun four times.

`b603ec66` eased all four. The figures are the longest waits in `settlement-falls-behind-when-links-turn-far-and-lossy`, whose limit is 35 s, from builds with switches.

| Variant | Seconds |
| --- | --- |
| None | 27, 28, 30, 34, 34, 34, 35, 36 |
| No cut for that delay, which was the first guess | 27, 33, 41 |
| All four | 23, 27, 32 |
| None, and all four, with five runs at once on four cores | 60 to 63, and 62 to 66 |

It was reverted. The gain is small for so few runs, a stranger could have 2.5 times as much held for it, and slow lines were not tested.
`the_peak_passes_a_short_path_that_turns_long_and_lossy_at_once` shows the first cause, and is expected to fail.

**A failed attempt.** A lease of 2 s alone ended the leader's complaints, and a promise still waited 40 s of the run's 50.

**Costs.** A client leaves a silent far replica after six round trips in place of four, and one that acknowledges but does not answer after twelve more.
On a far line a lying gateway can hold a gap for up to three more turns, by saying that it is sending it. [The elections](../ledger-elections.md#costs-and-limits) have costs of their own. No format or message changes.

**Tests.** `small_calls_are_not_given_up_while_their_packets_are_repaired` and `a_far_connection_outlasts_a_caller_that_loses_interest_but_not_a_silence` run in virtual time.
`replicas_400_ms_apart_learn_the_time_settle_and_replace_their_leader` runs real replicas. Of the poster's part, only the budget has a unit test. The rest is shown by the case, `no-block-is-sealed-on-links-of-370-ms`, with and without `--lossy`.
