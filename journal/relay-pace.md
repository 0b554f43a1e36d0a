# A leader paced by its relay, and lines that stay narrow

## The problem

`overload` saved 86% and stayed slow for 15 s after a flood of 6 had begun. `weak-leaders` and `hog` had lost their targets. All figures are from `simulate`,
one run each, with seed 8201 unless another is named. Times are in ms. The switches and the trace that showed the causes are in `4a9ba09`.

## A flood

An outline costs the leader little, so it signed 700 Mbit/s while its line relayed about half of that. Reports that the relay was late came a quarter of a second later, 20 MB too late.
The grant then fell to 128 KiB for a second, parcels were dropped as stale, and the next witnesses lacked 55,000 entries at the handoff.

The leader knows its own queue of parcels at once, so that now counts against the grant (`39e9cde`). The log grows at a steady 320 Mbit/s, and the leader sends about 2.8 times that.

A second fault stopped a busy gateway for half a second at a time. The intake threw away early pieces once a stream held one window, though it had room for two.
A full window whose pieces were checked out of order thus made its own gaps.

| A flood of 4 s in a run of 9 | Saved | Longest gap | Slow spell, s |
| --- | --: | --: | --: |
| Parcels beyond half a window count (kept) | 100% | 143 | 7.5 |
| All parcels count | 99.9% | 87 | 7.75 |
| That, and repeats only within 25 ms of queueing | 99.9% | 57 | 7.5 |
| That, and a grant of 2 MiB at most | 100% | 73 | 7.25 |
| All parcels, 2 MiB, and 192 KiB for repeats | 88.9% | 73 | 8.5 |

All five ran with start-time fair queueing in the intake. Without it the second row had 100%, 87 and 7.5, so it went.

| The whole of `overload` | Saved | Of small senders | Answered after 10 s | Longest gap | Needless takeovers | Slow spell, s |
| --- | --: | --: | --: | --: | --: | --: |
| Before (`14283a5`) | 86.4% | 96.3% | 57,445 | 599 | 1 | 15 |
| After (`4a9ba09`) | 95.6% | 99.7% | 30,049 | 74 | 0 | 12.25 |

What the report calls unanswered was all saved, after its client's 10 s.

**The slow spell still misses.** The wrong guess was that repeats keep the network's queues full: less room for them made the spell longer. In the short runs, the gateways' own queues are gone a second after the flood.
New transactions then wait unread behind repeats, on the one connection of the busiest senders, as [before](overload.md#where-the-recovery-really-waits). The simulated stream has no window, so nothing holds those repeats back.

With `tunnelled` costs, 3 s of `peak` and of `bursty` gave the same figures before and after: a p99 of 47 and 68.

## Weak gateways

The trouble came whenever a throttled gateway was a witness, and about ten seconds after its line was last full. Two causes were mended together, and took the p99 of `weak-leaders` from 73 to 31.

- As a collector's neighbour it sent second answers, which take about 8 Mbit/s of its 20. A narrow line now sends none.
- Its limit loosens while the line is not full, so it tried copies again. Whether a line is narrow now follows the measured rate, which is kept for a minute.

## Hogs

An address's window of 130 KB held only one transaction of 100 KB. The last one may now overhang. The hog went from 19.5 to 37 Mbit/s, and the others' p99 meanwhile from about 41 to 43.

## Narrow lines: mended in part

A leader that has not measured its line assumes that 600 Mbit/s of copies fit. In the surge it floods a line of 250 for a quarter of a second, and saving can stop for long enough to cost its turn.
Assuming a third of that where cores are spare (`1c8ef13`) mended seed 8201, and was no better on others. It also costs sends, so it is out again. These runs were shortened, in two ways.

| Slow spell, s | Seeds 2 to 5 | Seeds 2 and 3, with the surge soon after the pause | Needless takeovers |
| --- | --- | --- | --: |
| As it is | 1.5, 1.5, 2, 2 | 1.5, 1.5 | 1 |
| Assuming less | 1.5, 1.75, 1.75, 1.75 | 3, 1.75 | 0 |

That takeover had another cause. In the surge a quorum gave up for an instant, and only the next leader saw it and sealed. Its wish then had nothing new to say in the round before the handoff, so it was taken for dead.
Its next routine presence came as the others moved on, and split their arming votes. A gateway whose wish is older than the round now says it again.
With that (`05394bc`) the same seed had no takeover. Fitting copies to the measured rate on every line, as on narrow ones, changed nothing in the one run that tried it.

The unsent parcels were first counted by their messages, which overstates a top-up. Counting symbols (`70bd17d`) made no difference that stood out from the seeds' spread. The whole scenario then ran on seeds 21 to 31 and 8201:

| | Slow spells of over 2 s | The longest | Needless takeovers |
| --- | --: | --: | --: |
| `70bd17d` | 3 of 12 | 3 | 1 |
| With `1c8ef13` again | 3 of 12 | 2.75 | 2 |

Two of the bad runs were traced. In one, saving stopped before the leader had measured its line. In the other it measured 94 Mbit/s of its 250, and needed a second to raise that. The surge needs nearly the whole line, so neither has slack.

## The highest rate

The modelled network stack carries about 1 Gbit/s each way. A transaction takes 205 bytes, and the busiest of 64 gateways has 14% of the users.

| Outbound, for each byte of the log | Bytes | The stack is full at |
| --- | --: | --: |
| The busiest gateway: eleven copies, and its share of the relay | 2.9 | 210,000 tx/s |
| The same without the relay | 1.6 | 380,000 |
| The leader: the relay, and near a handoff whole fragments for its successor | 2.4 | 255,000 |

At 200,000 the busiest gateway found its line full and stopped copying, so the leader had to carry for it. The few busiest gateways now spread nothing (`1471dec`). In 2 s of `peak` that took p50 / p99 from 49 / 88 to 36 / 80.
At 160,000 it is 30 / 52, and at 150,000 it is 29 / 42. Most of the slowest waits are then blamed on one leader's spreading. 400,000 does not fit this stack.
