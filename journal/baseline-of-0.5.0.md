# Where does 0.5.0 stand, before the saving path is rebuilt?

These are the figures to beat, taken with `scripts/benchmark --short`. Each table is from its own idle 32-thread AMD EPYC **without IFMA**, with the builds in turn and one seed for each round.
Waits are p50 / p99 in ms, and s/M is processor seconds for a million. No run had a violation.

## Did the moves cost anything?

No. `a438b5fe` has [the saving crate](the-saving-crate.md) and version 7. The seeds are 61101 to 61103.

| | `dc61f31f` | s/M | `a438b5fe` | s/M |
| --- | --- | --- | --- | --- |
| `lan`, on disk | 6.2 / 25.9, 5.7 / 19.3, 6.2 / 30.7 | 280, 276, 292 | 6.5 / 23.6, 6.4 / 25.0, 5.8 / 21.4 | 289, 291, 284 |
| `peak`, data in memory | **662 / 9,385 unsaved**, 38.9 / 99, 46.1 / 100 | 720, 682, 670 | 43.3 / 86, 42.5 / 95, 38.5 / 78 | 673, 679, 675 |
| The same at 20% loss | 93.7 / 241, 67.8 / 173, 58.8 / 143 | 696, 716, 700 | 59.6 / 127, 64.4 / 134, 55.9 / 140 | 698, 702, 708 |

The floor's p99 was 1.6 in `lan`, 21 in `peak`, and 25 under loss. The newer build's lower tails are no gain of its own: it changes no timing, and the older one's worst runs had the most stolen time.

The collapse in the first run of `peak` is the lesson. The host stole 3.4% there, against 0.2 to 1.7% in the other five. At 680 s/M the nodes alone need 27 of the 32 threads, so a push of 3% turns a p99 of 100 ms into thousands of unsaved transactions.

## The peers, tuned

The first comparisons gave etcd 200 transactions in each write. At 40,000 a second that holds a transaction for up to 5 ms before it is even sent, which flattered Tidewater. A sweep, one run each:

| Transactions in a write | 200 | 100 | 50 | 20 | 10 | 4 |
| --- | --: | --: | --: | --: | --: | --: |
| etcd's p99 | 11.2 | **6.6** | 7.2 | 10.4 | 19.0 | 14.8 |

Then in turn, with seeds 62102 to 62104:

| `lan`, 40,000 a second, on disk | | | |
| --- | --- | --- | --- |
| `dc61f31f` | 5.8 / 23.6 | 6.5 / 26.2 | 5.7 / 23.4 |
| `7c712462` | 6.1 / 27.1 | 6.6 / 38.0 | 5.7 / 22.3 |
| etcd, 100 in a write | 3.4 / 8.1 | 3.3 / 7.8 | 3.5 / 7.3 |
| Simplex, the sweep's best | 1,190 / 2,461 | 194 / 1,004 | 1,020 / 1,652 |

**So without IFMA, Tidewater's p99 is three times the best peer's**, where the aim is half. That would be under 4 ms, beside a floor of 1.5. etcd checks no signature and bears no liar.

Simplex could not hold the rate on this machine under any of twelve settings. Its best had the longest gathering that the sweep offered, 2 ms, and its processor time fell at each step towards that, from 668 to 344 s/M.
So it is short of cores, and this figure is not a fair one. The sweep now goes on to 8 ms, and has not been run since.

## What makes `lan`'s tail without IFMA?

With IFMA, a profile had put most of the slowest 1% in the sync, just after the replicas' uploads. We expected the same here, and were wrong. These are p99s of `88136d0a`, with seeds 63101 to 63104:

| | | | | |
| --- | --: | --: | --: | --: |
| As it is, on disk | 29.8 | 19.4 | 20.4 | 21.7 |
| Replicas write without a pause (`6c20116d`) | 22.3 | 21.6 | 25.9 | 27.6 |
| Huge pages (`MIMALLOC_ALLOW_THP=2`) | 20.4 | 25.3 (*) | 26.2 | 22.7 |
| All data in memory | 15.7 | 20.3 (*) | 15.4 | 18.8 |

(*) The host stole over 8%.

The slowest 1% spend 5 to 7% of their wait in the sync. They spend 26 to 34% in the answer, 12 to 30% in admission and 16 to 22% in forwarding, which are all the user's gateway's or the leader's loop.
Even with no disk at all, the p99 is twice etcd's. So the loop comes first: neither the pause nor huge pages gained anything that four runs can show, apart from 3 to 5% less processor time with huge pages.

## After the moves and the packs

The same kind of machine, in turn, with seeds 64101 to 64103. Cells are p99s in ms, and no run had a violation.

| | `dc61f31f` | `dd04d832` |
| --- | --- | --- |
| `lan` | 20, 16, 22 | 23, **119**, 75 (*) |
| `peak`, data in memory | 926, 77, 83 | 96, 111, a collapse (*) |

(*) The host stole 22 to 33%. The 119 had no such excuse, and is not traced. `dc61f31f` has had one like it too.
