# The rebuilt saving path against the release

## The question

Ten witnesses, frames, one budget and credit were each judged mostly in `simulate`. Do they add up to a gain on real machines? In part: the calm tail is
shorter. Under loss the median is worse, and on one shared machine everything is.

## 64 separate machines

Four cores each, 1,200-byte packets, 20 s of `peak` with a leader killed at 8.9 s, and ledger blocks of 3 s. The machines were not chosen, and in every run of the new code one of them
lost 44 to 58% of its time to other guests. Runs alternated. "New" is the code of `53e1962`, and the release is `7de8819`. Cells are p50 / p99 in ms.

| Network | Seed | New | Its floor's p99 | Release |
| --- | --: | --- | --: | --- |
| Calm | 5 | 42.2 / 85.5 | 36.4 | 41.2 / 144 |
| | 6 | 41.5 / 80.9 | 37.6 | 42.2 / 111 |
| 20% loss | 5 | 51.6 / 231 | 44.3 | 42.6 / 378 |
| | 6 | 52.5 / 202 | 36.2 | 41.9 / 139 |
| | 7 | 55.2 / 310 | 33.7 | 43.5 / 183 |
| In bursts of four | 5 | 62% saved; p50 7,078 | 61.8 | 73% saved; p50 4,194 |

A million transactions cost 825 s of CPU against 645 when calm, and 865 against 695 with loss. The tails vary threefold from run to run, so only the medians and the CPU are firm.

An earlier cluster, with 20% loss:

| Code | p50 / p99 | Release, in turn |
| --- | --- | --- |
| `0710909` | 49.8 / 537, with needless takeovers from appeals | 42.2 / 93 |
| `0710909` with seven witnesses | 45.7 / 137 | |
| `2bd939f`, which mends the appeals | 46.3 / 247 | 39.2 / 114 |

So the three more witnesses seem to cost about 4 ms of the median, by one run. We keep them: with seven, a mass failure stops the chain far more often.

## Two guesses

**The gateway's window.** Most of the slowest waits were in `forward`, so we suspected that it closes on noise. `51aa326` starts it at 1 MiB and lets 250 ms of delay pass. With
loss it gave 56.6 / 148, against 51.6 / 231. That is a worse median, and a tail within the spread. It was dropped.

**Asking for shards too soon.** `574568b` asks after 150 ms instead of 40, and sends the relay off the timer's thread. Simulated figures are p99 for seeds 7101 to 7103, or the first alone.

| | As shipped | `574568b` |
| --- | --- | --- |
| 20% loss, simulated | 56, 57, 56 | 56, 56, 57 |
| `bursty` | 113, 148, 118 | 111, 123, 116 |
| 20% of whole sends | 79, over 10,000, 6,881 | 101, 345, 160 |
| Spells of 4 ms | over 10,000 twice, 5,866 | 8,618, over 10,000, 3,138 |
| `overload`, share saved | 78% | 85% |
| Lag in `followers`, `lossy`, `late-proof` | 163, 121, 1,188 | 163, 123, 1,008 |
| 20% loss, real | 51.6 / 231 | 53.6 / 197 |
| In bursts, real, share saved | 62% | 82% |

It helps wherever the relay amplifies a collapse, and costs followers nothing here. **It is the next thing to take up.** It is not in the tree, because its two halves were not measured
apart, nor has it been run with dead gateways, whose shards only come by asking. It does not end the collapse in spells.

## One machine

Alternating runs of 8 s on 32 otherwise idle threads without IFMA, seed 41.

| | New | Release |
| --- | --- | --- |
| `lan`, p50 / p99 | 7.8 / 119, 9.5 / 203, 7.3 / 223 | 8.7 / 18.8, 8.2 / 20.8, 9.6 / 22.7 |
| Its CPU for a million, s | 311, 323, 321 | 266, 268, 268 |
| `peak`, p50 | 2,892, 3,850, 1,151 | 56, 43, 41 |
| Its share refused | 3.3%, 6.3%, 0.3% | none |

`peak` already filled that machine, and has lost its shortcut for loopback and gained three witnesses. `lan` has seven witnesses as before, and its tail is **not explained**.
On a second machine, `cf29bb9` gave a p99 of 103 once and 27 twice. The wide window gave 14, 27 and 29, the last two side by side with those, so the window is not shown to be the cause.
The bad run was one gateway's alone: its waits rose to 295 ms and fell back over four seconds. We guessed that its budget had taken a stall of the processor for a full line. But in three more runs on a busy
machine, with p99s of 27 to 52 and a longest wait of 179, no budget tightened once. The next step is a run with wrapped nodes, whose waits the lab can trace.

## In virtual time

The table in [the manual](../docs/performance.md) is of `53e1962`'s code, with seeds 7101 to 7103, or 7101 alone. The fixes after it changed declining, wishes, the roll call and the
averaging of a line's rate (`d0f6170`), and were not timed. That last one took a test of the estimate from 139 failures in 640 to 11. In those 11 the votes' p99 is 101 to 103 ms, against a ceiling of 100.

## The relay among dead gateways

A test killed 25 of 64 at the instant of a handoff, and held the gateways' lag to a p99 of 90 ms. After the rebuild its seed lost the race with that handoff, and rightly waited.
With the kill 100 ms later, the four seeds that need no takeover give 20 to 85, and the five that need one give 100 to 155. Asking for spare shards, asking 15 ms sooner and
answering as urgent each left seed 2 at 105 or more; these were throwaway switches. So we take the excess for the wait for the adopted tail, which is not proved.
The test now has both kinds of seed, with 90 and 170 ms.

## What we would do differently

We compared with the release on real machines only after the rebuild, and on one machine only at the very end. Both should follow each step.
The simulator showed a gain under bursts, from a collapse to a p99 of 120, that real machines do not have at all.
