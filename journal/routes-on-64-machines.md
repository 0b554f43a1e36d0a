# The routes on 64 machines

## The question

Should the leader send the bodies, or a hub in each zone pool them? One machine has no limit on a leader's line and no slow hosts, and those are what the two designs trade. So this needs a machine for each gateway, with loss.

## The first build

`cb046166` chooses its route by a variable. It ran on 67 virtual machines of four cores with IFMA, as in [where the time goes](where-the-time-goes.md), with blocks of 2 s. The routes took turns, and no run had a violation.
Other guests took 3 to 23% of the median machine's time, which changed from run to run and matters as much as the route. So only large gaps count. Waits are p50 / p99 in ms.

| 40,000 a second at 20% loss, 16 s | The wait | The floor | Median machine's time taken | Datagrams a second at the busiest on duty |
| --- | --- | --- | --: | --: |
| Each gateway copies to all on duty, as before | 50 / 317 | 27 / 72 | 8% | 72,000 |
| | 65 / 175 | 23 / 46 | 13% | 67,000 |
| **Hubs** | **40 / 126** | 24 / 60 | 8% | 67,000 |
| | **46 / 168** | 25 / 58 | 10% | 62,000 |
| Hubs, with batches every 6 ms and not 3.5 | 55 / 220 | 24 / 57 | 23% | 65,000 |
| | 59 / 702 | 23 / 121 | 16% | 60,000 |
| The leader sends the bodies whole | 99 / 4,227 | 22 / 64 | 9% | 175,000 |
| | 895, and 14% refused | 27 / 130 | 4% | 237,000 |
| Hubs pool for the leader, which sends them whole | 134 / 4,833 | 27 / 57 | 7% | 157,000 |

| 120,000 a second, no loss, 10 s | | | | |
| --- | --- | --- | --: | --: |
| As before | 130 / 3,146 | 23 / 56 | 17% | 78,000 |
| Hubs | 760 / 9,568, and 1% refused | 22 / 73 | 3% | 101,000 |
| **The leader sends the bodies coded** | **77 / 444** | 24 / 112 | 10% | 78,000 |

The leader that sends whole bodies was the best on one machine, and is by far the worst here. These machines drop packets once one of them sends about 100,000 datagrams a second, whatever its line is said to carry.
At three times the peak, one hub for each zone probably meets that limit too: it sends a quarter of the log eleven times. So no single machine may do the fanning out.

## The second build

The fanning out is now spread over more hubs, the transport is leaner, and answers no longer wait for their record. Does that hold three times the peak? And how much of the tail do clients that hedge take away on slow hosts, which one machine does not have?

`c0ecb5be` ran in turn with 0.5.0, on quieter hosts: the median one lost 2 to 5% of its time, and the worst 42 to 64%. No promise was broken. One host of the second run of 0.5.0 gave no results.

| | 0.5.0 | `c0ecb5be` | The floor |
| --- | --- | --- | --- |
| 40,000 a second at 20% loss | 36 / 243 | 34 / 163 | 20 / 37 to 44 |
| Again, with another seed | 42 / 150 | 33 / 59 | 19 / 31 to 53 |
| A gateway's cores | 0.47 | 0.53 | |
| 120,000 a second, no loss | **47 / 246** | **168, and 1.5% refused** | 18 / 32 to 35 |
| Packets that the machines dropped in that run | 182,000 | 752,000 | |

So hubs gain at the peak, mostly because batches can leave sooner. At three times the peak this build is far worse than the release, and more hubs did not cure that. [Hedging](hedging.md#on-64-machines) has its own entry.

## The third build

`ac2688e1` goes back to direct copies above about 60,000 transactions a second. It ran in turn with 0.5.0 at 120,000, on noisier hosts again: the median one lost 7 to 13%. One or two hosts of each second run gave no results in time.

| | 0.5.0 | `ac2688e1` | The floor |
| --- | --- | --- | --- |
| First seed | 73 / 502 | 102 / 1,270 | 21 to 25 / 44 to 64 |
| Second seed | 1,229, and 2% refused | 117 / 384 | 27 to 31 / 96 to 118 |

It no longer collapsed, and the release did once, so neither wins. Both are far from the 50 that was asked for. **What stands in the way** is in the last column of [the table](where-the-time-goes.md):
at that rate those on duty leave only a quarter of their four cores idle, and spend a third in the kernel, before any host takes its share.
