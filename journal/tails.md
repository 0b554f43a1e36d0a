# What the slowest waits are made of

## The problem

`peak` had a p99 of 49 to 55 ms and `capacity` one of 185, and [the shared disk](shared-disk.md) was blamed for both. On a later day
the same commit, `ff7fb23`, gave 36.5 to 37 in three short runs of `peak`, and 47 in one under a profiler. The first two runs
after the machine had booted gave 9,142 and 362. So runs differ more than most changes do, and one run shows little.

All figures are from a 32-thread AMD EPYC virtual machine with IFMA unless said.

## It was not the disk

A trace of every block request, beside the waits of each 25 ms, showed no write or flush over 4.3 ms in `peak`, and none over 4 in the
slow moments of `capacity`. Slow moments had a normal disk and a busy processor. That does not clear the disk on the earlier day, which was not traced.

Of the waits above the p99 in 44 s of `peak`:

| When in the slot | Share | Why |
| --- | --: | --- |
| The round of wishes | 41% | 4,032 messages and their reports, on top of the relay's bursts |
| The handoff | 33% | The opening waits for the closing, which adds about 8 ms to the median |
| The presences in mid-slot | 13% | 4,032 messages again |

In between, the p99 is 32 or 33: the network legs, one sync, and the two waits for a batch. Every 50 ms a bundle reaches all 72 nodes, and 28 to 30
of the 32 threads are busy for about 10 ms. **So the target of 30 is missed even in calm moments, and the rest of the tail is the processor that the nodes share.**

## Options in `peak`

To get past the noise, options were switched on and off within one run, by slot or every 370 ms, in patterns that let a regression separate
them. The switches were not committed. Figures are the change in the p99 of the moments concerned, in ms, with a standard error, one for each run of 44 to 52 s.

| Option | Effect | Kept |
| --- | --- | --- |
| Wishes over 240 ms, then 300, instead of 120 | −7.0 ± 2.8, −1.5 ± 1.5, −2.3 ± 1.4 | 300 (`c3c2496`) |
| Wishes without reports | −1.9 ± 2.8, −1.8 ± 1.5 | No: a lost one would not be repaired |
| No repeats of arming votes, each of which syncs | −2.2 ± 1.5 | No: they cover loss |
| Bundles half as large | −0.6 ± 1.0 | No |
| A fragment every 2 ms | +1.3 ± 1.0; median −0.3 | No |
| Forwarding twice as often | −0.2 ± 1.0; median −0.5 | No |
| No zeros ahead of small syncs | +0.9 ± 1.0; median +0.4 | No |
| The table of seen ids in 64 parts (`a591429`) | +3.7 ± 2.8, +3.4 ± 1.4, −1.8 ± 1.6 | No |

The wider round has a price: the next leader's wish is 90 ms older on average, so its death is a little more often a takeover and not a skip.
In one run each, huge pages removed nine tenths of the page faults, but gave a p99 of 53 and followers of 148 MB. Letting the allocator keep freed
memory for 10 s changed nothing.

**A wrong guess.** A slot's new table of ids has all its pages faulted in by the first ids, on every gateway at once. In one profile that took
16 threads, and the p99 just after the handoffs was 64. A table that grows in parts has no such moment, but it rehashes: in `capacity` the slots that used it were
about 45 ms worse. Touching the next table's pages a slot ahead showed nothing in one run. The faults remain, and seem to be dear only when the host has to supply the pages.

## `capacity`

The processor averages 21 of 32 threads, and the spikes are single nodes that stall. A profile showed two causes.

- A checkpoint freed a second's transactions in one turn, 20 to 30 ms at the busiest gateway. They are now freed a few at a time (`928f96e`). The p99 of
  the tenths of a second after a slot's first checkpoint was 46 and 29 in two runs without that, and 15 to 23 in five with it.
- The allocator returned memory to the kernel for 30 ms on the thread that reads clients. With that off, the p99 was 22 and 51 against 30, so it stays on.

Whole runs of 9 to 12 s had a p99 of 78 and 30 without the first change, and 22, 30, 40, 51 and 54 with it. They differed in other options too, and their medians ranged
from 6 to 13. The handoff is now the slowest moment, and its cause at this rate was not traced.

## On an idle machine without IFMA

p99 of runs in turn. "Without" is `3e70bfd` with the two kept changes undone. **Neither change shows in a whole run there.**

| | `ff7fb23` | Without | `3e70bfd` |
| --- | --- | --- | --- |
| `peak` at 20,000 tx/s, 12 s | 54, 38, 41 | 36, 51, 36 | 36, 40, 38 |
| its p99 near a handoff | 75, 44, 51 | 43, 92, 44 | 44, 53, 45 |
| `capacity` at 150,000, 8 s | 102, 145, 91 | 108, 142, 100 | 143, 152, 113 |
| `capacity` at 120,000, with only the freeing undone | | 115, 112, 103, 105, 86, 85 | 101, 141, 92, 77, 97, 85 |

## An idle cluster

64 idle gateways at `ff7fb23` took 1.9 and 2.2 cores, and 2.3 and 2.7 with the lab's delay, which wakes a node twice for a message. The target is 2.
The cost is about 10,000 messages a second, at 100 µs of cold caches for each wake-up: 4,000 presences, 2,500 signs of life from the leader, and the relay.
Empty fragments are only 40 of them, to seven witnesses. Fewer presences or signs of life would find failures later.

| Option | Result |
| --- | --- |
| Wishes without reports, no repeats of arming votes, and ticks of 25 ms for 10 | A quarter fewer timer turns and journal wake-ups; 2.2 cores for 2.2 |
| Pings after 1.2 s, so that presences carry the reports (`c57274e`) | 4% fewer datagrams: a presence carries a report only if something has come since the last |
| Pings after 2.5 s (`c2ec7b2`) | 26% fewer datagrams; 1.9 cores for 1.9, and 2.2 for 2.3. It failed the test of two processes with one key |

None was kept. Not relaying empty fragments was not built: nodes would fetch what they know to be saved.
