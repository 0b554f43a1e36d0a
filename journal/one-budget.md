# Redundancy over time, and one budget for the line

## The problem

A small message went 6 to 27 times in one send, and a datagram held one message. A queue or a burst drops one send whole, and the loss that this showed
called for yet more copies. Four detectors (queued, crowded, congested, overflow) tried to undo that. `bursty` and `narrow-lines` collapsed all the same.

All figures are from `simulate`, one run each, on 1 Gbit/s lines unless the scenario has its own. Runs of 64 gateways were cut to 2 to 6 s.
The protocol changed between the commits too, so only rows that are set side by side compare like with like. Times are in ms.

## The design

1. A datagram holds several frames, and a turn's messages to a peer leave together.
2. Where losses come in runs, a block is spread over sends. It never takes more than four times its size, apart from room that a datagram has to spare.
3. Datagrams carry a stamp, so a receiver knows their one-way queueing delay. What is missing next to a delayed datagram is not counted as loss.
4. One budget pays for all that the node sends, in five tiers.

Loss can no longer feed itself, for three separate reasons: the factor is bounded, a queue's drops do not raise it, and redundancy is granted only while the line's backlog is short.
The four detectors and three caps went in one step (`fe4a454`), so their shares were not measured apart. Two loops remain: a link halves its redundancy at a standing queue, and the budget follows the line's rate.

## Copies or a sliding-window code

An ideal code was modelled (`a0c477f`), not built. The link loses 20%, and sends three new datagrams every 2 ms. The cells are the p99 of the added delay.

| Loss | Window, twice the bytes | Window, three times | Four copies |
| --- | --: | --: | --: |
| Single datagrams | 2 | 0 | 4 |
| Whole sends | 14 | 8 | 4 |
| Bursts of 4 | 16 | 4 | 6 |
| Spells of 4 ms | 56 | 28 | over 1% need repair |

The code would save a quarter of the bytes at about the same delay, and half under independent loss. It saves no sends, which cost more than bytes do. Copies need no decoder, and won on that.
On the busiest gateway's links the code remains the better idea.

## Spreading was wrong for independent loss

The first version never put two copies in one send. In `peak` at 20% loss:

| | p99 | Datagrams a second on duty |
| --- | --: | --: |
| Before | 48.0 | 138,000 |
| Always spread (`dd2f0e7`) | 54.5 | 101,000 |
| Together if independent, on a later protocol (`32abb87`) | 58.2 | 83,000 |

Calm `peak` stayed at 40. On 64 virtual machines, spreading took the p99 to 1,950, because a send cost 60 to 100 µs at each end and a lossy link made 500 a second. The simulator charges a tenth of that.
So copies leave together again unless losses come in runs (`81c1177`), at 1.1 sends a message. Sends of one datagram cannot show that whole sends are lost, and a link
went back and forth between the two ways until the node remembered runs for 10 s. A later run on the machines still had a p99 of 537, against 93 for the last release. That is not explained.

`sendmmsg` was not built. It saves only the entry into the kernel, and the cost on those machines lay beyond it.

## How much redundancy

A fixed aim of 1 failure in 3,000 spends as much on 1% of loss in bursts as on 20%. A further send must now gain 0.3%. That was still too much on narrow lines.
These are 6 s of `narrow-lines` without its faults. The variants were switches on `45123e3`.

| Extra bytes for each that is lost | p99 at 250 Mbit/s | at 1,000 | Wire bytes for each of payload |
| --- | --: | --: | --: |
| No limit | 71 | 48 | 2.36 |
| 40 | 65 | | 1.60 |
| 15 | 69 | 57 | 1.47 |
| None at all | 72 | 62 | 1.12 |

The limit is 50 (`9ed6e8e`). With it the p99 is 70, and 55 if the line's rate is stated. The gap is the relay's bursts, which are too short for the line to be measured.

## Pacing against windows

[Pacing lost before](slow-lines.md#pacing-against-windows), when it had to measure a line from round trips, anew for each turn. It now keeps a measurement for a minute, and one-way delays tell its own
line from its peers'. It replaces the windows that shrank to 8 KiB. The ordinary windows stay, to bound what is in flight.

| `throttled`, two seeds | Windows | Pacing (`f36c7ef`) |
| --- | --- | --- |
| Saved, of 117,000 | 88,500; 91,400 | 89,800; 97,500 |
| Dropped by lines | 359,000; 287,000 | 53,000; 74,000 |
| A gateway's mean, Mbit/s | 41; 39 | 15; 14 |
| Longest gap | 3,303; 2,538 | 5,972; 2,298 |

Wrong guesses on the way:

- **An unlimited rate until the line is full.** A new leader sent 2,600 Mbit/s into 1,000 before any report came. The budget now starts at a gigabit.
- **Raising the rate whenever something had to wait.** Every burst waits, so it crept to twice the line's.
- **Strict priority for redundancy.** The relay starved, and its repairs then took 150 Mbit/s. With a stated rate the p99 was 95, and 55 once the relay was assured half of the line.
- **Taking what arrives for the line's rate.** A gateway's answers to its clients kept the queue up, and it took a line of 20 Mbit/s for one of 3. A floor now holds unless the line falls behind.
- **Pacing urgent messages only just after the line was full.** Each later burst was dropped, and at 10 Mbit/s saving never resumed.

## The result, and what is left

| | Before | After |
| --- | --- | --- |
| `bursty` | half not saved, on machines | all saved, p99 113 (`b8cea87`) |
| `narrow-lines` | 11% not saved; slow for 36 s | all saved; slow for 3.5 s (`81c1177`), and 7.3 s on a fresh seed (`00487e9`) |
| `late-proof`: p50, p99; followers' lag p99 | 99, 870; 844 | 158, 311; 1,311 |
| `followers`, with 150 and no faults: p99; lag p99 | 39; 157 | 51; 157 |
| `peak`, 20% of whole sends lost | 69% not saved | all saved, but p99 4,700 |
| `bursty` in spells of 4 ms | not run | all saved, but p99 4,400 |

The last two still collapse. Among 11 gateways, which need no relay, whole sends give a p99 of 69, and lines of 10 Gbit/s do not help 64. Gateways ask the leader for late shards after 40 ms,
its answers reach 700 Mbit/s, and the next leader lacks the log. Why the shards are late to begin with is not known.

| Tried | Whole sends | Spells |
| --- | --: | --: |
| Pooling the loss of links with few sends (`2cd42d6`) | 3,800 | 4,400 |
| and more parity for the relay (`7795047`) | 3,700 | 3,700 |
| Asking after 100 ms | 1,750 | |
| Asking after 150 ms, and the relay off the timer's thread (`ebbfc73`) | 1,400 | 274 |

None was kept. The last is the one to take further, once its cost to followers is known.

`IP_RECVERR` stays off. What the node's own queue drops is told from loss by the delay around it, like any other queue's drops.
