# The figures of release 0.2.0

These are the runs behind [performance](../docs/performance.md). They are of `32304b4` unless a row says otherwise. Times are in ms.
The figures from separate machines are [those of `6c40e29` and `dbfae03`](carrying.md), since no machines were left to repeat them.

## In virtual time

Seeds 9401, 9402 and 9403, none of them used before. The far zone is `network.zone_rtt_ms` with 150 in its last row and column.

| Scenario | p50 | p99 | p99.9 | Longest gap | Slow spell, s |
| --- | --- | --- | --- | --- | --- |
| `peak` | 27.3, 27.3, 27.3 | 31.4, 31.4, 31.4 | 37.1, 37.4, 37.0 | 8, 9, 9 | 0.0, 0.0, 0.0 |
| 20% loss | 28.4, 28.4, 28.4 | 33.9, 33.9, 34.2 | 41.0, 40.8, 43.5 | 9, 10, 12 | 0.0, 0.0, 0.0 |
| 20% of whole sends | 29.8, 30.0, 30.0 | 38.9, 39.3, 38.5 | 51.2, 48.9, 50.4 | 10, 18, 13 | 0.0, 0.0, 0.0 |
| A far zone | 166.4, 30.5, 162.8 | 559.1, 378.9, 534.5 | 827.4, 488.4, 794.6 | 97, 94, 93 | 16.0, 16.0, 16.0 |
| `bursty` | 33.9, 34.3, 34.2 | 50.8, 51.5, 51.3 | 62.8, 65.5, 64.9 | 19, 13, 15 | 0.0, 0.0, 0.0 |
| Spells of 4 ms | 36.2, 36.4, 36.4 | 54.9, 57.3, 55.2 | 69.4, 76.0, 70.9 | 14, 24, 17 | 0.0, 0.0, 0.0 |
| `uneven` | 28.5, 28.9, 28.3 | 49.8, 51.7, 48.1 | 59.5, 61.3, 58.2 | 11, 7, 8 | 0.0, 0.0, 0.0 |
| `weak-leaders` | 26.7, 26.6, 26.6 | 31.4, 32.4, 31.1 | 227.3, 66.8, 99.1 | 21, 20, 21 | 1.25, 0.25, 0.75 |
| `narrow-lines` | 28.2, 27.9, 28.0 | 521.2, 514.0, 505.9 | 761.9, 745.5, 774.1 | 322, 280, 311 | 1.5, 1.5, 1.75 |
| `surge` | 27.8, 28.1, 28.1 | 42.1, 45.6, 39.9 | 57.7, 65.8, 58.1 | 28, 33, 31 | 0.0, 0.0, 0.0 |
| `hog` | 27.3, 27.2, 27.1 | 40.4, 40.8, 40.3 | 44.0, 44.0, 43.8 | 13, 11, 14 | 0.0, 0.0, 0.0 |
| `failover` | 27.4, 27.3, 27.5 | 53.6, 52.1, 51.8 | 129.0, 125.4, 123.6 | 100, 97, 95 | 0.5, 0.25, 0.25 |
| `witnesses-die` | 27.0, 27.0, 27.1 | 44.7, 45.3, 46.6 | 125.7, 130.6, 122.4 | 39, 46, 44 | 0.25, 0.25, 0.25 |
| `blackout` | 26.7, 26.6, 26.6 | 4489.2, 4423.7, 4472.8 | 5537.8, 5455.9, 5505.0 | 4767, 4724, 4748 | 5.25, 5.0, 5.5 |
| `censors` | 26.6, 26.3, 26.2 | 74.5, 53.5, 68.1 | 555.0, 720.9, 704.5 | 58, 52, 52 | 1.0, 1.0, 1.0 |

## On one machine

A machine of 32 threads ran nothing else, but its host did. In the series with seeds 61 to 63, its processors waited for the host's for 19 to 171 s in each
round of the release, and for 670 to 1,044 s in the longer rounds of this build. [An earlier series](threads.md#in-turn-with-the-release-and-etcd) had a quiet host, and gave the figures of `capacity`, on `0302d4b`.

| Seeds | Run | Build | p50 | p99 |
| --- | --- | --- | --- | --- |
| 71 to 73 | `lan`, 8 s | The baseline, `06853d5` | 108, 73, 53 | 586, 361, 312 |
| | | This one | 7.5, 7.4, 6.7 | 16.1, 15.1, 13.7 |
| 61 to 63 | The same load | etcd | 5.5, 5.7, 5.7 | 12.7, 12.7, 13.5 |
| | `lan`, 8 s | `7de8819` | 8.8, 9.0, 10.7 | 22.2, 31.0, 23.5 |
| | | This one | 8.6, 14.3, 9.2 | 34.7, 30.4, 17.9 |
| | `peak`, 6 s | `7de8819` | 384, 2,122, 87 | 6,636, over 10 s, 269 |
| | | This one | 8,421, 9,339, 4,325 | Over 10 s |
| | `hog` | This one | 37, 44, 37 | 86, 79, 66 |
| | `weak-leaders` | This one | 35, 31, 30 | 410, 104, 46 |
| | `narrow-lines` | This one | 38, 38, 34 | 840, 647, 575 |

**`peak` on one machine is worse than the release's.** It takes 592 to 852 s of processor time for a million transactions, where the release takes 491 to 622, and the machine has about 800.
Two of the three runs had two needless takeovers each. Ten witnesses in place of seven, and the end of the shortcut for one host, are the likely causes. They were not measured apart.

## A proof that comes late

`late-proof` passes in virtual time, and **fails on real processes**. Its 232 gateways and followers need nearly all of the machine, and the lab runs the followers at a low priority.

| Followers | Seeds 71, 72 and 73: the slowest proof | Followers' lag p99, s | Busy | Stolen |
| --- | --- | --- | --- | --- |
| 200, as written | **5,755, 4,613, 4,158** | 24, 20, 27 | 89% | 1% or less |
| 100, of which 50 stutter | **2,118**, 1,176, 89 | 22, 9, 0.9 | 68, 69, 81% | 15, 14, 2% |

In each full run, four of the 900 or so pairs of a node and a proof were over the promised 2 s. The second row was a diagnosis, and does not replace the test. It suggests that the cause is the
[one traced before](follower-cost.md#the-trace): a follower's receiving thread gets no core for seconds, and the proof waits in the socket behind the relay's datagrams. That was not traced again.
A socket of its own for proofs, or parents that stop feeding a child that is far behind, would be the things to try.
