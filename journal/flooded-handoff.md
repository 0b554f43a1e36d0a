# A handoff while every line is full

## The problem

A test floods 16 gateways on 250 Mbit/s lines with 100,000 transactions a second for 2 s. It allows a gap of 300 ms, a slow spell of 6 s, and no takeover.
An [unrelated change](threads.md) made it fail. Other seeds showed that it had only been lucky: 3 of 12 failed before that change, and 4 of 12 after. A trace of every message found two causes.

- **The next leader could not get the log.** It lacked 3 MB when the closing came. All gateways were sending it their whole windows, 7 MB in all, ahead of the relay's shards on their
  own lines and on its line. It could order none of that, and opened 534 ms late.
- **A busy leader was taken for silent.** It left out the beats of gateways that collectors had just answered. Those answers bypass its line. When saving stalled, its first own word
  met a queue of 40 ms or more, and came too late.

## Options

Each row is seeds 1 to 16 of that test, unless it says otherwise. The switches are in `ffbb528`, `045abc5` and `fc8de2a`.

| Variant | Runs that fail | Longest gap |
| --- | --- | --: |
| None, 12 seeds | 4 | 469 |
| Answers to the next leader's fetches are urgent | 6 | 850 |
| That, and it fetches before the closing | 12 | 824 |
| A coming leader gets 64 KiB from each gateway | 2, both takeovers | 293 |
| That, or 125 ms of the gateway's traffic if more | 3 | 294 |
| Beats for all once a fragment has waited 40 ms | 8 | 573 |
| The last two together | 1, a takeover | 291 |
| 64 KiB, and beats for all from 256 KiB unsaved; 32 seeds | 0 | 287 |
| As shipped (`0302d4b`): the same, or three trips' traffic if more; seed 1 and 31 fresh ones | 0 | 271 |

The first guess was that the successor should ask sooner and be served first. That made it worse: each repeated request drew another megabyte onto the line that was the bottleneck.
Sending it less was the cure. More patience in the failure detector (`92fedac`, `bbf1a25`) was built too, and would slow every real takeover under load.

A wait is the wrong sign for beats, since the line fills in one burst of supplies, after the last beat. Unsaved bytes say beforehand that such a burst is possible.

## What it costs

| | Before | After |
| --- | --- | --- |
| 3 s of `peak` with a leader killed, tunnelled costs: p99 in six seeds | 119 to 135 | 119 to 138 |
| The same for 5 s, two seeds | 97, 104 | 122, 98 |
| `narrow-lines`, seeds 21 to 24: slow spell, s | 1.75 in each | 1.5, 2, 1.5, 1.5 |
| Its needless takeovers | 0 in 4 runs | 1 in 13 |
| A shortened `overload`, seeds 1 and 2: refused | 0, 0 | 509, 0 |

In that takeover a leader fell silent in the surge, 0.2 s into its turn. It was not traced further.
