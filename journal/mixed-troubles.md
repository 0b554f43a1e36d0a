# Several troubles at once

**The problem.** Workloads that mix troubles had a p99 of 8 s. We wrote four more such scenarios, ran them in `simulate` and on real processes, and cut the worst seconds down to one trouble each.
**In virtual time the worst causes are mended. On one saturated machine the tail is no better.** All figures are single runs, in ms.

## What makes the p99

A fault that delays under 1% of a run's traffic does not show in it. So a takeover of 150 ms matters less than anything that lasts seconds. These had seed 8101, at `f35243aa`.

| Scenario | p99 | Cause |
| --- | --: | --- |
| `mixed-launch` | over 10,000 | In a surge the leader's copies took its line, and 9 MB waited for the relay. Its window then shut, and its successor lacked the log. |
| `mixed-outage` | 1,987 | Four witnesses on slow disks. The leader kept its turn, and its window held 1 MB where the load needed 3. |
| `mixed-thin` | 1,430 | A throttled leader, and a throttled busiest gateway whose pacer needs 2 s to find the line |
| `mixed-rush`, `mixed-restarts`, `mixed-bulky`, `mixed-bad-hosts` | 528, 264, 214, 117 | Takeovers under load |
| `triple`, `bursty`, `weak-leaders` | 103, 55, 35 | |

## The changes

Each row has one trouble, 24 or 32 gateways and 5 or 15% loss in bursts. The runs last 2 to 4 s, so the p99 is close to the longest wait.

| Trouble | Change | Before | After |
| --- | --- | --: | --: |
| A surge to 80,000 a second | No copies while the relay is held up (`167b6fdd`) | 850 | 161 |
| Four slow disks | Windows keep the usual pace through pauses (`167b6fdd`) | 2,261 | 635 |
| The same | The leader [falls silent](two-sites-lost.md#a-leader-that-falls-silent) (`9ca79ca7`) | 635 | 187, 578 |
| A leader dies in a surge | [The tail is fetched once](bugs/a-takeovers-witnesses-fetch-the-log-again.md) (`fb3b60d1`) | 343 | 233 |
| A leader on 20 Mbit/s | The same, and a suspicion lasts 250 ms | 478 | 411, 431 |
| A leader on 80 Mbit/s | It declines once it has a backlog behind a limit | 455, 1,356 | 412, 353 |
| The busiest gateway cannot send | It says that it is cut off, since its links get no acknowledgements | not run | 334, 300 |

[Declining on a backlog and the prompt checkpoint were taken out again](merging-the-timing-rules.md), and the usual pace now fades within about a second of pauses.

A killed leader costs 103 in such a run, so **a slow one is still worse than a dead one**. The throttled one is deposed after 100 ms. The rest is the tail that it has signed, whose users wait for a checkpoint.
These runs are from before the votes for that checkpoint were made prompt (`698eeef5`), and before the next section's limits. At `309f5301`, two seeds each gave 70 and 99 for the surge, 310 and 756 for the disks, 334 and 294 on 20 Mbit/s, 501 and 310 on 80, and 133 and 125 for a killed leader.

**Pauses.** Delay alone cannot tell a queue from a slow disk. But a queue drains steadily, and a disk saves in lumps. So a window keeps room for three of its recent pauses at its usual rate. We did not try a wider tolerance, which would put every user behind a longer queue in a real overload.

## The floods broke, and why each quick rule now needs calm

With all of that (`48b38e27`), 20 of the 48 floods paused for over 300 ms, where 9 may. We had also deleted the gateways' reports of a late log, to have one loop fewer.

| Build | Floods that pause |
| --- | --- |
| The reports are back, and only a pace that made no queue is kept (`ab491a1b`) | 5 of 12 that had, and one takeover |
| The leader's window closes by its oldest fragment again, and quick blame needs calm waits (`81f2e50e`) | 3 of 48, and no takeover |
| Merged with other work (`309f5301`) | 3 of 26, and **two takeovers**, where one of 48 may. This is not traced. |

The parts were not measured apart, so it is not shown that the reports are needed.

## On real processes

These ran on 32 threads without IFMA, on disk, with seed 8102. The two columns had different machines, and the second has other changes too.

| p99 | `f35243aa` | `48b38e27` |
| --- | --: | --: |
| `mixed-launch` | over 10,000 | over 10,000 |
| `mixed-rush` | 1,380 | 3,424 |
| `mixed-outage` | 1,503 | 1,966 |
| `mixed-bad-hosts` | 834 | 717 |
| `mixed-thin` | not run | 1,630 |
| `failover` | not run | over 10,000, with 6 needless takeovers |

**What stands in the way.** The machine was 75% busy over the whole of `mixed-launch` and `failover`, and `failover` had a median of 70 before any fault. Clients then send again, 420,000 and 730,000 times, and gateways fetch 400 to 530 Mbit/s
from each other, which keeps the overload going. In `mixed-rush` and `mixed-bad-hosts`, over nine tenths of the slowest waits are blamed on the busiest gateway. `simulate` gives each node its own cores, and shows neither.

## Fewer mechanisms

The aim was eight loops and three modes. [There are 18 and 11](../docs/internals/feedback.md). One try at a deletion takes the 48 floods, and the only one that we made is undone.
