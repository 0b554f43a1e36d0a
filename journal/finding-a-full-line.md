# Floods, slow lines and far leaders after the links

Four things had got worse than in 0.3.0, or missed their aim. Each was traced by printing what a control saw in each of its periods. Figures are from `simulate` unless they say otherwise.

## A flood on lines of 250 Mbit/s

We had guessed that links sent unpaced. But most drops were of the relay's and fetches' datagrams, at nodes that sent up to three times their line's rate for over a second without a cut.
The line was full only if *no* report lacked a queue. Each peer now reports twice, on its link and its session, and among thirty reports one nearly always showed none.

| Seeds 1 to 4 | Datagrams dropped, thousands | Slow spell, s |
| --- | --- | --- |
| 0.3.0 | 11, 12, 8, 11 | 4.25 to 4.5 |
| With the links | 100, 45, 35, 17 | 4.25 to 5.25 |
| Only each peer's latest report counts (`d30f620e`, `excuse=0,quant=99`) | 15, 20, 34, 15 | 4 to 4.5 |
| And the lower quartile, not the least (`excuse=0`) | 7, 13, 30, 3 | 4 to 4.5 |
| And less alike, shorter queues count (`alike=5,long=20`); not kept | 14, 4, 16, 17 | 4 to 4.75 |
| The quartile with [the mends for hiccups](hiccups.md) and a later saving path (`3a44eb94`) | 18, 16, 56, 25 | 3.75 to 4.5 |

So the spell is as in 0.3.0, and drops are still about twice as many.

## Takeovers on lines of 4 Mbit/s

A queue of 20 ms holds eight datagrams there, and hides in the jitter. A restarted gateway sent ten to twenty times what arrived, for seconds, and never cut its rate.
Finding the line by its drops hardly helped by itself. The flood's lost symbols were then repaired for 3 s, ahead of the takeover's opening.

These are the longest gaps in seconds, over eight seeds or twelve. The variants are in `d8744f9f`.

| | Mean | Worst |
| --- | --: | --: |
| 0.3.0 | 3.2 | 4.7 |
| With the links | 4.7 | 8.0 |
| The line is found by its drops | 4.6 | 7.8 |
| Repairs that wait for the budget are given up after 0.4 s (`stale=400,periods=99`) | 4.1 | 5.1 |
| Both (`less=3,stale=400`) | 3.0 | 4.2 |
| And small messages' parity waits for room (`scarce=1`) | 2.8 | 3.2 |
| And no loss is counted meanwhile (`deaf=1`); not kept | 2.8 | 3.8 |
| **Chosen** (`1a5cb95d`): the drops must come with a trace of delay | 2.3 | 3.4 |

Without that trace a limit on packets passed for a thin line, and three tests failed.

**At 1 Mbit/s things got worse.** Seeds 1 to 4 had gaps of 2.9 to 6.9 s before all these changes, and 5.4 to 14.4 after; 0.3.0 has over 17. Undoing the mends for hiccups or the finding by drops, one or two at a time, did not bring that back.
Giving repairs up later helped most, so their time is now at least the line's for 300 KB. Eight seeds then have 3.2 to 13.9 s, and three of them over 10. At 4 Mbit/s the mean is 3.0 and the worst 4.4.
The rest of the cause is not known.

## Gateways 200 ms apart

With transactions of 100 KB, waits grew past 10 s. `simulate` did not show it, nor real processes on four cores, but they did on two. We suspected the transport, and no node had cut its rate.
Each leader began with a window of 1 MiB, which at a trip of 450 ms is just the load of 2.4 MB a second, and had three or four rounds to open it. A slightly longer trip left a backlog that grew from slot to slot.

The first window now follows the distance. The median wait on two cores went from 1.8 s to 0.48 (`1617286b`, `first=1100`), where 0.3.0 has 0.55. Each figure is one run.

## After a flood

Sixteen gateways get 400,000 transactions a second for 4 s. The aim is a slow spell of 6 s. Each row but the first is from `1617286b`, with `silence=4,spare=200`.

| | Slow spell, s | Refused for good |
| --- | --: | --: |
| Before | 7.25 | 0 |
| Retries get only the credit that makes a queue of 15 ms (`short=15,floor=2`) | 6.75 | 0 |
| And all queues are half as long (`small=1000,big=500`) | 6.25 | 0 |
| **Chosen**: or only those that have overflowed, by their real pace (`actual=2`) | 6.25; 5.75 with seed 2 | 0; 869 |
| With a queue of 5 ms (`short=5,floor=4`) | 6; 6 | 252,000; 388,000 |

Halving all queues would turn [short stalls into retries](credit.md#when-to-refuse). The last row meets the aim by leaving the chain idle.

## Which controls can go

`3a44eb94` switches off one at a time.

| Without | Result | |
| --- | --- | --- |
| The shrinking of the `Urgent` and links' window | Four floods were alike, but the test of one then had a gap of 315 ms against its 300. | Kept |
| A link's share of redundancy, and the rule for quiet links' counts | The transport's tests pass. None has loss on a receiver's thin line, which only the share answers. | Kept |
| The choke | A page of 600 KB takes 8.4 MB on a line with a short queue. | Kept |
| The pace of `Bulk` | The test of strangers' ration fails. | Kept |

The budget and the throttle were not merged. One is for a node's bytes and goes by delay. The other is for a peer's packets, and must not let one liar slow every link.
