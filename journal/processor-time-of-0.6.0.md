# What shortens the wait on one saturated machine?

**Huge pages for a gateway's heap, by about a tenth. Nothing else that we tried did.** The target of 450 processor seconds for a million is missed: `peak` at 20% loss still takes 680 to 720.

Timings are from virtual machines with 32 threads of an AMD EPYC **without IFMA**. Each is one run of 8 s of `peak` at 20% loss, with its data in memory and blocks of 2 s, unless it says otherwise. None had a violation.
Waits are p50 / p99 in ms. The trials' commits have `scripts/trial`, which names each switch. They were timed on top of `97d5cb50`, and rebased later.

## The roofline

With cores of their own, in `simulate`, the same nodes have 34 / 42, and bare probes 24 / 29. On the one machine they have about 60 / 125, and it is over 90% busy. So two thirds of the p99 come from sharing the processors.

**Processor seconds do not show a gain there.** A loop that is given time takes more turns with less in each, so every variant below took 660 to 720. Huge pages had [once been dropped](the-tail-on-one-machine.md#the-build) by that figure.

## The profile

64 gateways do not fit four cores, so we sampled 32 at 2,500 a second, 20 with payloads of 4 KB, and `simulate` at full size. All had 20% loss, on a shared machine with IFMA. **Both real runs were overloaded**, so their shares are a rough guide only.

| Share of the samples, % | 32 gateways | 20, with large payloads | `simulate` |
| --- | --: | --: | --: |
| The loops | 35 | 36 | |
| Tokio's threads, mostly the ledger's links, with the replicas | 26 | 20 | |
| The receiving threads, with the relay | 16 | 15 | |
| The lab's delay lines | 2.8 | 2.1 | |
| *In any thread:* switching and waking, in the kernel's two largest functions | 9.7 | 8.2 | |
| Checking signatures | 6.5 | 4.5 | |
| Copying | 3.6 | 7.1 | 7.2 |
| The allocator's two largest functions | 4.1 | 3.5 | 4.6 |
| Erasure coding | 1.3 | 5.6 | 2.8 |

No function of the protocol has over 1.3% in `simulate`. `Hub::poll` has 0.3, so it was left alone.

## Priorities: every one lost or tied

All of a gateway's threads have the same weight. The guess was that the relay, for which no user waits, takes the processors from those on duty.

| `30768bee` | Seed 91001 | Seed 91002 | Followers' median lag |
| --- | --- | --- | --- |
| As it was | (*) | 69 / 139 | 132 |
| The relay's threads at nice 10 | (*) | 62 / 466 | 332 |
| And Tokio's, the followers' and the replicas' | 52 / 407 | 67 / 662 | 379, 406 |
| The same with the relay's only when a core is idle | 75 / 7,832, with 67 unsaved | 65 / 5,439 | 469, 445 |
| Loops and checkers at nice -10, which needs privileges | 74 / 846 | 81 / 864 | 446, 450 |
| Time slices of 4 ms for the relay's threads | (*) | 71 / 145 | 139 |
| Slices of 1 ms for loops, and 0.1 for checkers | 66 / 132 | 71 / 141 | 115, 130 |
| Loops rest twice as long, and off duty too | 61 / 112 | 71 / 152 | 111, 130 |
| Huge pages, and one Tokio thread in each process | **52 / 112** | **48 / 95** | 102, 98 |

(*) The host stole 16 to 43%, and the run collapsed.

**The guess was wrong: users do wait for the relay.** With it held back, the way to the witnesses and back was up to 9 ms shorter. But the loops took all that they were given, the log lagged by 400 ms, and nine tenths of the slowest waits were spent on the way to the leader.
We take that for the windows closing on a late log, and did not trace it.

## The last row, taken apart

| `8dbc322b` | Seed 92001 | 92002 | 92003 | A gateway's most memory, MB | Kept |
| --- | --- | --- | --- | --- | --- |
| With the lab's old delay line | 60 / 120 | 61 / 121 | 61 / 128 | 249 to 264 | |
| The delay line wakes only when a batch is due (`caa0bc42`), as in all rows below | 59 / 132 | 56 / 109 | 62 / 128 | 220 to 240 | No |
| The ledger's links on one thread of their own (`8b01e631`) | 63 / 132 | 55 / 107 | 57 / 112 | 225 to 261 | No |
| **Huge pages** | **52 / 104** | **50 / 99** | **56 / 125** | 348 to 378 | Yes |
| Both | 56 / 127 | 54 / 113 | 55 / 109 | 374 to 388 | |
| And one thread for each replica | 57 / 106 | 53 / 106 | 56 / 142 | 340 to 408 | |

Huge pages took 6 to 8 ms off the median with each seed. The p99 fell by 28, 10 and 3, which three runs cannot tell from chance.
In the trial every process had them, the lab's too. **As built, followers and replicas do not**, since a fleet's followers are small machines. That form was not timed against this one.

**The price** is half as much memory again, and [longer faults](cost-of-the-log.md#memory) where a virtual machine's host has yet to supply the memory.

| | Small pages | Huge pages |
| --- | --- | --- |
| `lan`, on disk, as a fresh machine's first run | 4.6 / 8.1, as its second | 4.5 / **13.3** |
| `lan` later | 4.8 / 8.1 | 5.0 / 8.6 |
| That machine's first `peak` | Earlier machines': [medians of 900 to 1,700](merging-the-timing-rules.md) | 176 / 3,408 |

[Three later pairs](figures-of-0.6.0.md#in-turn-with-earlier-builds) of `lan` were a tie. `MIMALLOC_ALLOW_THP=0` gives a gateway small pages.

Touching 256 MB at a gateway's start should move those faults ahead of the load (`10d0f0dd`). Its one machine lost 14 to 23% of its time to the host. There, on fresh memory, 92,088 were unsaved with small pages, 48,727 with huge ones and 20,465 with the touch.
The theft differed between those runs and there was no time for more, so it is not kept.

## Small savings that were none

`c20b60b3` coded a symbol's last bytes as one vector, and skipped two searches in each turn. `simulate` gave the same report byte for byte. Erasure coding had 3.0% of the samples before and 2.7 after, of a total that was an eighth larger, and the searches 1.0 and 1.1.

## `mixed-rush` is not short of processors

In two runs of 30 s the machine was half busy. With the usual priorities the p99 was 1,171. All of the slowest waits were at the busiest gateway, which stutters while the leader dies in a burst, and 84% of their time went in retries.
It had refused 8,484 transactions once, which is 0.97% of all, and the last was saved 6.9 s late, long after the burst. By the code, a repeat is admitted only into spare send window, and clients back off to a second.
So we suppose that this p99 leaps whenever the refusals pass 1%. Nothing was changed for it.

## What stands in the way

These are estimates from earlier entries' unit costs.

- **Signatures.** Twelve checks of each user's, at about 8 µs, are 100 s for a million, and the gateways' own [about 75](signatures-without-ifma.md#the-whole-system).
- **The log, 72 times.** [The bytes and the ids](off-duty.md#what-stands-in-the-way) take up to 0.12 core on each node, or 210 s for a million.
- Those come to 385 of the 450. The other 320 that a run takes follow sends and wake-ups, on cores whose caches another node has just used. They grow to fill the machine, so a saving of a few percent shows nowhere.
- Fewer sends would need [fewer bundles](off-duty.md#on-32-threads), larger datagrams, or one answer in place of two. Each changes timing, and none was tried here.
