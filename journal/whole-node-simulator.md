# A simulator of the whole node

## The problem

Separate machines kept showing overloads that one machine and the random simulator did not. That simulator has no transport, no bandwidth
and no cost for work, and offers a dozen transactions a second. A second one ran the relay alone. So no overload could be replayed, and
each was met with one more rule. We wanted any scenario in virtual time, on the code that ships. [The manual](../docs/internals/lab.md#virtual-time) describes
the result.

## How the simulator runs the node's threads

Much of a node's behaviour lies between its state machines: which thread checks what, when a send is made inline, who takes a turn.

| Option | Why not, or why |
| --- | --- |
| One state machine for the node, with its threads modelled in the simulator | The model is a copy of the threading, and that is among the things we want to change and measure. |
| The real threads as coroutines | No change to the node, but a killed process has to unwind its stacks, and release builds abort on panic. Thread-local state is shared too. |
| Threads as async tasks | The API, the store and the protocol's callers are synchronous, and would all have to change. |
| **Threads as step functions, on a `Runtime`** | The node keeps its threads, and the simulator runs the same functions. |

We built only the last (`144e95e`, `e6b3e91`). A simulated step runs at once, and leaves a list of costs and effects that is played out in
time. That alone would let a thread that checks signatures for 2 ms take the protocol's turn 2 ms early. So hand-overs go through
`Runtime::then`, which is a plain call in a node and a continuation in the simulator. The node pays a reference count and an uncontended
lock for each. We did not time the node before and after by itself.

The lab's fault player, clients, claimant and judge work on a `Site` (`0f19e9b`), so both kinds of run have the same checks.

## Speed

Hosts run side by side within windows as long as the least delay between two of them. We guessed 0.1 ms for that, and built two levels of
windows, with longer ones between zones (`da495c5`). The measured delay is 1 ms, so one level does (`0e287d4`).

Signatures are checksums. Sealing, erasure coding and hashing are real, and no function takes over 6% of the time. So `peak` costs about
7 minutes of one core. All nodes share one copy of the stored log, and followers share the decoding of each bundle. A second of `fleet` still
costs about 100 s of one core, and its relays hold 34 GB of shards. We had no idle machine on which to time either: with 32 threads and a load of
over 100, 30 s of `peak` took 2.5 minutes.

## Costs

`tidewater-lab costs` ran on two four-core virtual machines (AMD EPYC, AVX-512 IFMA), and `costs.toml` is the mean of the two. They differ by
up to a half in most figures. We fixed the costs before the first comparison, and have not changed them since.

The first benchmark (`676f903`) timed calls one at a time on an idle machine. A send then cost 45 to 64 µs, with which a leader could
not have sent what real ones do. Most of that was waking the tunnel. At a duty node's rate a send costs 8 µs (`305402b`).

The node's own code is timed inside a simulation of 12 gateways, and Poisson regression shares the time out over the counted work. Caches are
colder there than on a machine of one's own, so those costs are on the high side. They were measured before the transport had frames.

## Against real machines

"Before" is `da495c5` with `676f903`, `305402b` and `5e5e5ca` on top: ten witnesses and one path, with the saving path as it was. The real
runs are of `82f6059`, which has the same saving path, on 64 four-core virtual machines. Times are in ms.

| 30 s of `peak` | p50 | p99 | Floor's p99 | On duty, packets/s | A gateway's Mbit/s | Its cores | Mean sync |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Real, two seeds | 41.6, 42.8 | 96.8, 74.2 | 37.1, 32.1 | 44,600, 42,900 | 93 | 0.46 | 3.6 |
| Simulated | 30.5 | 38.5 | 25.3 | 52,700 | 93 | 0.29 | 1.4 |
| Simulated, noisy | 34.4 | 50.2 | 27.7 | 48,500 | 92 | 0.27 | 4.6 |
| 20% loss, real | 48.4, 46.6 | 623, 834 | 37.8, 31.3 | 113,000, 115,000 | 176 | 0.50 | 3.7 |
| 20% loss, simulated | 32.5 | 43.8 | 28.7 | 141,500 | 177 | 0.32 | 1.4 |
| 20% loss, simulated, noisy | 36.7 | 55.9 | 31.7 | 129,300 | 174 | 0.30 | 4.6 |

**The aim was 25%. Bytes and packets meet it against these runs, packets only just. The waits do not:** the p50 is 28 to 32% too low, and the p99
half of the real one or less. But these machines were not quiet. Other guests took over 10% of the time of one in nine, and up to 36%, and the
disks were shared. Each real run with loss owes its p99 to one needless takeover, from a leader whose socket overflowed. The other slots' p99 was
mostly 70 to 110.

"Noisy" tests that explanation, with syncs 3.6 times as long and three gateways under `stutter`. It closes a third of the gap in the p50, and
brings no takeover. So noise of that kind is not the whole cause. Real nodes also ran inside the lab's wrapper, beside its clients, and every
real wake-up and hop has a tail where the simulator has a median. We did not separate these. Shorter waits make smaller batches, which
would explain the extra packets.

The one run that we have from quiet machines is [the fourth round's](many-machines.md#the-fourth-round-on-127-machines): 20 gateways, 20% loss
and 16,000-byte datagrams. It had older code with seven witnesses, and 620 followers to the simulation's 100. Its round trips included the
machines' own 2 ms, so we took that off the scenario's.

| | p50 | p99 | Lag p50 | A gateway's Mbit/s | A follower's |
| --- | --: | --: | --: | --: | --: |
| Real, 120 s with three faults | 24.8 | 34.2 | 73.5 | 315 | 131 |
| Simulated, 12 s | 28.9 | 41.5 | 89.3 | 327 | 136 |

There every figure is within 25%, and the simulator is the slower.

Both collapses appear without tuning. The real `narrow-lines` ran on one busy machine.

| | Saved | p50 | Needless takeovers | On duty, packets/s | Collapse begins |
| --- | --: | --: | --: | --: | --- |
| `bursty`, real | 50% | endless | 7 | 174,000 | before measured time |
| `bursty`, simulated | 82% | 700 | 6 | 306,000 | after 10 s |
| `narrow-lines`, real | 67% | 5,177 | 8 | 55,000 | in the warm-up |
| `narrow-lines`, simulated | 73% | 3,367 | 3 | 77,500 | in the warm-up |

## The figures of each scenario

One run each, with seed 1. Times are in ms, and the wire ratio is what a follower is sent for each byte of the log.

### Before

Changes to the saving path and the followers are measured against these.

| Scenario | Saved | p50 / p99 | Floor's p99 | Gap | Slow spell, s | Takeovers (needless) | On duty, packets/s | Lag p99 | Wire ratio | Violations |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `blackout` | all | 29.3 / 5,931 | 25.2 | 6,320 | 6.75 | 1 (0) | 27,000 | 8,651 | 1.21 | none |
| `bursty` | 82.4% | 700 / endless | 48.3 | 515 | 20.25 | 6 (6) | 306,100 | 823 | 2.79 | none |
| `capacity` | 40.4% | endless / endless | 5.3 | 278 | 14 | 4 (3) | 125,400 |  |  | none |
| `censors` | all | 28.9 / 5,145 | 25.3 | 22 | 6.25 | 0 (0) | 25,200 |  |  | none |
| `crashes` | all | 31.2 / 5,341 | 25.8 | 5,253 | 7 | 4 (0) | 46,700 | 5,210 | 1.60 | none |
| `failover` | all | 30.6 / 122 | 25.3 | 130 | 0.5 | 5 (0) | 51,400 |  |  | none |
| `followers` | all | 30.0 / 39.0 | 29.4 | 76 | 0.5 | 1 (0) | 38,600 | 162 | 2.78 | none |
| `hog` | all | 34.7 / 612 | 25.2 | 209 | 5.25 | 2 (2) | 98,400 |  |  | none |
| `lan` | all | 7.6 / 10.1 | 5.3 | 5 | 0 | 0 (0) | 29,100 |  |  | none |
| `late-proof` | all | 98.3 / 233 | 109 | 88 | 44 | 4 (0) | 184,500 | 791 | 2.88 | none |
| `liars` | all | 29.6 / 318 | 25.9 | 337 | 3.5 | 4 (0) | 61,500 | 313 | 1.73 | none |
| `lossy` | all | 32.2 / 47.5 | 29.2 | 10 | 0 | 0 (0) | 108,600 | 113 | 1.95 | none |
| `narrow-lines` | 73.3% | 3,367 / endless | 25.9 | 1,729 | 36 | 6 (3) | 77,500 |  |  | none |
| `overload` | 71.3% | 368 / endless | 25.4 | 962 | 15.75 | 2 (2) | 39,500 |  |  | none |
| `peak` | all | 30.5 / 39.2 | 25.3 | 8 | 0 | 0 (0) | 52,700 | 105 | 1.32 | none |
| `surge` | all | 31.6 / 70.9 | 25.2 | 27 | 0.25 | 0 (0) | 46,500 |  |  | none |
| `uneven` | all | 34.8 / 64.6 | 26.8 | 16 | 0 | 0 (0) | 96,400 | 143 | 1.53 | none |
| `weak-leaders` | 94.0% | 30.5 / endless | 25.2 | 1,055 | 28 | 2 (0) | 27,000 |  |  | none |
| `witnesses-die` | all | 30.1 / 48.4 | 25.2 | 61 | 0.5 | 1 (0) | 28,400 |  |  | none |

### At `7998d6b`

This has the first of those changes: smaller outlines, and a transport with frames and one budget.

| Scenario | Saved | p50 / p99 | Floor's p99 | Gap | Slow spell, s | Takeovers (needless) | On duty, packets/s | Lag p99 | Wire ratio | Violations |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `blackout` | all | 29.1 / 5,931 | 25.2 | 6,304 | 6.75 | 1 (0) | 24,400 | 8,110 | 1.22 | none |
| `bursty` | 76.6% | 2,105 / endless | 48.3 | 1,687 | 30 | 5 (5) | 145,300 | 6,963 | 2.14 | none |
| `capacity` | 28.4% | endless / endless | 5.3 | 662 | 14 | 4 (3) | 118,100 |  |  | none |
| `censors` | all | 28.8 / 5,177 | 25.3 | 18 | 6.25 | 0 (0) | 23,600 |  |  | none |
| `crashes` | all | 31.5 / 5,390 | 25.8 | 5,279 | 7.5 | 4 (0) | 32,700 | 5,161 | 1.64 | none |
| `failover` | all | 30.3 / 127 | 25.3 | 129 | 0.5 | 5 (0) | 47,300 |  |  | none |
| `followers` | all | 31.6 / 44.2 | 29.4 | 75 | 0.5 | 1 (0) | 26,500 | 163 | 2.79 | none |
| `hog` | all | 35.1 / 495 | 25.2 | 380 | 5.5 | 0 (0) | 72,800 |  |  | none |
| `lan` | all | 7.5 / 10.0 | 5.3 | 4 | 0 | 0 (0) | 28,100 |  |  | none |
| `late-proof` | all | 140 / 345 | 109 | 119 | 44 | 4 (0) | 96,600 | 930 | 2.92 | none |
| `liars` | all | 29.8 / 303 | 25.9 | 342 | 3.5 | 4 (0) | 43,400 | 399 | 1.73 | none |
| `lossy` | all | 33.3 / 52.4 | 29.2 | 18 | 0 | 0 (0) | 88,600 | 121 | 1.95 | none |
| `narrow-lines` | 98.2% | 196 / endless | 25.9 | 1,144 | 20.25 | 3 (1) | 37,500 |  |  | none |
| `overload` | 75.9% | 1,159 / endless | 25.4 | 1,501 | 16.25 | 3 (3) | 38,800 |  |  | none |
| `peak` | all | 30.3 / 39.0 | 25.3 | 21 | 0 | 0 (0) | 48,400 | 106 | 1.33 | none |
| `surge` | all | 31.2 / 53.9 | 25.2 | 27 | 0 | 0 (0) | 43,400 |  |  | none |
| `uneven` | all | 36.0 / 144 | 26.8 | 316 | 1 | 0 (0) | 85,100 | 561 | 1.57 | none |
| `weak-leaders` | 96.8% | 30.5 / endless | 25.2 | 2,696 | 26.75 | 2 (0) | 25,300 |  |  | none |
| `witnesses-die` | all | 30.0 / 47.9 | 25.2 | 83 | 0.5 | 1 (0) | 25,800 |  |  | none |

`capacity` collapses because the measured network stack carries 1 Gbit/s, so it says nothing of a faster network.

`fleet` has not been run to its end. With 2 s measured and no faults, at about `0e287d4`, it saved everything at 32.9 / 48.1, with a lag p99 of 166
and a wire ratio of 2.35. Real machines had a ratio of 2.3.

A whole run at `754833b` reached second 61 of 120 in 22 minutes and 55 GB. A second's longest wait was mostly 80 to 100 ms, and 248 after the leader's death. Then the lab's own claimant
hung on the equivocator's slot: it copied every promise that it had read for each new one. `98b1457` stops the copying, and the run has not been repeated.

## What went with `relay-sim`

Its checks now run on whole nodes, in `lab/src/simulate/relay_tests.rs`, with two new faults for followers that drop or spoil shards.
A follower's lag now counts from being saved, and no longer from being published, under the same limit. A slow follower has a thin line in place
of a fixed delay. The leader's cost is checked on one relay alone, since a whole gateway also talks to followers, and sends 3% more among 400
than among 100. Its curve up to 10,000 followers is in `docs/relay.md` at `7de8819`; that many whole nodes do not fit in memory.

## What a run took before 0.4.0

These runs had eight threads of a busy machine (AMD EPYC). `fleet` had 1,200-byte datagrams and gigabit lines.

| Scenario | Wall time | Processor time | Memory |
| --- | --: | --: | --: |
| `peak` | 2.6 minutes | 15 minutes | 11 GB |
| `fleet` | 36 minutes | 3.5 hours | 48 GB |
| `fleet`, with loss in bursts of four | 34 minutes | 4.1 hours | 36 GB |

With 10,000 followers at 4,000 transactions a second, 6 s of traffic take 25 minutes on one thread, and 22 GB.

Its waits against those of real machines, from before the new saving path:

| Costs | Compared with | p50 | p99 |
| --- | --- | --: | --: |
| quiet | 20 gateways on quiet machines, 20% loss | +17% | +21% |
| tunnelled | `peak` on crowded hosts, with a leader killed | +10% | -12 to -21% |
| tunnelled | The same with 20% loss | +4 to +7% | -15 to -18% |
| tunnelled | `bursty` on crowded hosts | -15% | -36% |
