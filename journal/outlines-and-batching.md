# Outlines, copies and batching: what a node on duty can afford

## The roofline

`peak` is 40,000 transactions of 207 bytes a second: 8.3 MB/s, or 7,200 full datagrams. The bare probe takes 21.5 ms at p99 with
the scenario's delays alone, and about 25 with the 1 ms that the virtual machines add to each leg. What is left above that is
two waits for a batch, a fourth leg inside the zone, and work.

On a node on duty, work goes by messages and not by bytes. From `costs.toml`: a wake-up and the sleep after it cost 33 µs, a send 8 µs and the
kernel's stack 8 more at each end, a turn 7 µs, and a check of signatures 18 µs plus 2 for each. The users' signatures and the bytes
together need a fifth of a core. 13,000 pieces a second, each handled by itself, need a whole one.

| Node | Must handle each second | Before | Now |
| --- | --- | --- | --- |
| Leader | each piece once, one outline for each witness and fragment, ten receipts for each fragment | small pieces ten times over, and 70 bytes of outline for each piece | about 10 bytes for each gateway in a fragment |
| Witness | each piece once, each outline, its share of the answers | acknowledged every copy and receipt | acknowledges them lazily, and nobody repairs them |
| Busiest gateway | 14% of the stream, to eleven nodes: 100 Mbit/s | the same | the same |

## What each change gained by itself

Simulated runs are 4 s of the scenario on gigabit lines, one seed, so differences under about 5% mean little. Times are p50 / p99 in ms.
The numbers under trial came from the environment (`2476979`, `e650e52`, `0ed445a`), and were removed in `5a9e067`.

### Fixed batching periods: lost

The design called for batching by a clock, not by a share of the measured delay.

| Flush, cut, pieces copied | Simulated, first costs | Datagrams on duty | Simulated, measured costs | 64 virtual machines, 20 s |
| --- | --- | --: | --- | --- |
| a sixth, a fifth, from 400 B | 25.5 / 32.4 | 55,000 | 30.8 / 39.8 | 40.7 / 96 |
| 2 ms, 2 ms, from 400 B | 23.8 / 27.3 | 72,000 | | 65 / 3,088 |
| 2 ms, 2 ms, all | 23.4 / 26.6 | 47,000 | 27.8 / 33.2 | 67 / 322 |
| 1 ms, 2 ms, all | 22.8 / 25.8 | 54,000 | | |
| 2 ms, 1 ms, all | 22.9 / 26.2 | 56,000 | | |
| 1 ms, 1 ms, all | 22.4 / 25.0 | 64,000 | | |
| 4 ms, 4 ms, all, two collectors | | | | 47 / 117 |

We expected 2 ms to win everywhere, and in the simulator it does. On the machines it is far worse: the nodes on duty run out of processor
time, and the threads that check signatures wait for a core four times as long as they run. **The simulator ranks these two the wrong way round.**
Its machines are quiet, and it leaves out the lab's own thread that delays each send, which took 9 to 15% of a core on average.

Batching by the measured delay is a feedback loop, but a negative one: a busy node is slow, so batches grow, so it is less busy. It stays.
A period that starts short and grows only with the queueing part of the delay should get both gains, and has not been built.

### Copying every piece: kept (`5a9e067`)

| | From 400 B | All |
| --- | --- | --- |
| `bursty`, simulated, before single shares were supplied | 93 / 264, 151,000 datagrams | 67 / 118, 114,000 (and pulling after 8 ms, not 4) |
| `bursty`, simulated, after | 68 / 124, 129,000 | 66 / 110, 102,000 |
| Calm, virtual machines, draining by a clock | 42 / 1,495, 42,000 | 40 / 90, 31,000 |
| 20% loss, virtual machines, the same | 231 / endless, 115,000 | 83 / 1,950, 71,000 |

Small pieces that went through the leader were most of its packets. The price is a third more processor time over all gateways, most of it off duty.

### Supplying single shares: kept (`0b3bf01`, `95b497a`)

A witness that lacked one piece was sent the whole fragment. Under loss that is nearly every witness and fragment, and ten times the stream
is a gigabit line. The first replacement answered with an outline that carried the missing shares, and again all that the first had carried.
Sending the missing shares alone took `bursty` from 264 to 124 with small pieces uncopied (together with a later pull), and from 118 to 110 with all copied.

Two bytes of checksum for each share tell a witness whose copy is false. Before, nobody could tell, and the leader fell back to carrying everything
for the rest of its slot. The checksum covers the fragment's root, so a liar cannot prepare a collision.

Pulling after 4 ms in place of 8 gave 105 in place of 110 in `bursty`. We kept 8, since on noisy machines a late copy is more common than a lost one.

### A second collector: dropped (`e650e52`, `70a8d1b`)

| Simulated | One | Two |
| --- | --- | --- |
| 20% loss | 37.1 / 61.2 | 35.8 / 53.4 |
| `bursty` | 66 / 110 | 65 / 107 |
| `uneven`, 8 s | 33.7 / 60.5, 60,000 datagrams | 33.5 / 60.3, 73,000 |

It helps under loss, but sends on duty are what the real machines are short of.

### Draining the socket by a clock: dropped (`0ed445a`)

| Drain every | Simulated | Processor s for a million | Virtual machines |
| --- | --- | --: | --- |
| at once | 30.6 / 39.3 | 446 | 38 / 99 |
| 0.5 ms | 31.9 / 41.0 | 402 | |
| 0.7 ms | | | 42 / 1,495 |
| 1 ms | 33.2 / 42.6 | 390 | |

On the machines the receiving thread woke a fifth less often and used the same time. A profile shows no single cost to remove: a third is signatures.
We kept only the part that costs no wait: the messages of one receive are checked together (39.8 to 39.3, and 465 to 446).

### Catching up as bulk: kept, with no gain shown (`4291ad6`)

In `narrow-lines`, answers to fetches took 130 to 240 Mbit/s of 250 while the chain was already behind, and went as urgent messages from nodes on duty.
They are bulk now, and come from gateways off duty. The scenario's first 20 s still had a p99 of seconds afterwards, so that was not the only cause.
