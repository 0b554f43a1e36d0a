# The figures of 0.6.0 on one machine

**Under loss 0.6.0 waits less than 0.5.0. In `lan` and in `peak` on disk, their tails are a tie.** Of the targets for one machine, only that of `weak-leaders` is met.

Each half is from its own virtual machine with 32 threads of an AMD EPYC **without IFMA**, with blocks of 2 s. Cells are p50 / p99 / p99.9 in ms, and s/M is processor seconds for a million. Every run is listed.

## In turn with earlier builds

Runs of 8 s. 0.6.0 is `43474e4c`, 0.5.0 is `dc61f31f`, and 0.1.0 is `06853d5d`.

In `lan`, 0.5.0 ran under the lab of 0.6.0 with `genesis.version=6`, so its clients had [their own cores](the-tail-on-one-machine.md) too. Every other run used its build's own lab: with delay or loss, the lab's program is also the node.
We did not try 0.1.0 under the new lab, so the old one may lengthen its tail in `lan`.

| | Seed 95001 | 95002 | 95003 | s/M |
| --- | --- | --- | --- | --- |
| *`lan`, on disk* | | | | |
| 0.6.0 | 5.4 / 10.2 / 14.4 | 4.9 / 8.6 / 11.4 | 4.9 / 9.2 / 12.2 | 307 to 313 |
| 0.6.0 with small pages | 6.2 / 11.9 / 15.1 | 5.1 / 9.4 / 21.4 | 4.9 / 8.5 / 11.1 | 305 to 326 |
| 0.5.0 | 5.7 / 9.4 / 12.0 | 5.7 / 9.2 / 12.0 | 6.1 / 10.1 / 12.5 | 287 to 293 |
| 0.1.0 | 56 / 1,012 / 1,038 | 60 / 285 / 347 | 65 / 375 / 452 | 598 to 608 |
| etcd, with 100 in a write | 3.8 / 10.0 / 12.4 | 3.4 / 9.0 / 11.1 | 3.7 / 11.1 / 14.1 | |
| *`peak` at 20% loss, data in memory* | | | | |
| 0.6.0 | 59 / 122 / 143 | 64 / 144 / 176 | 74 / 154 / 193 | 678 to 706 |
| 0.5.0 | 71 / 170 / 234 | 87 / 370 / 484 | 82 / 165 / 199 | 682 to 699 |
| 0.1.0, unsaved of about 320,000 | 306,950 | 308,806 | 304,493 | |
| *`peak`, on disk* | | | | |
| 0.6.0 | 87 / 292 / 470 | 67 / 198 / 301 | no time | 620, 637 |
| 0.5.0 | 72 / 254 / 424 | 63 / 198 / 382 | no time | 638, 644 |
| 0.1.0, unsaved | 177,526 | 313,587 | no time | |

- **The machine's first run collapsed.** It was 0.6.0 at 20% loss with seed 95000, meant as a warm-up: 680 / 9,634, with 1,534 unsaved.
- Both runs of 0.1.0 on disk had the violation `saving_not_resumed`. No other run had one.
- **Theft favours 0.6.0 under loss.** The host stole 1.0, 1.8 and 1.6% from its runs, and 1.2, 3.4 and 3.8% from those of 0.5.0. On disk it stole 2.0 and 0.5%, against 0.5 and 0.2. In `lan` it stole 0.7% at most. The lab of 0.1.0 does not say.
- The order within a round was always 0.6.0, 0.5.0, 0.1.0. etcd's setting is the best of [an earlier sweep](baseline-of-0.5.0.md#the-peers-tuned).

## The other scenarios

These are from `a63d0982`, by `scripts/benchmark --short`. It has huge pages, and lacks the release's last changes to appeals, streams and links. Data is in memory unless the row says otherwise. No run had a violation, and the host stole 2% at most.

| | Seconds | Seed 94001 | 94002 | 94003 | s/M | Target p99 |
| --- | --: | --- | --- | --- | --- | --: |
| `peak` | 10 | 47 / 93 / 125 | 47 / 94 / 110 | 39 / 74 / 90 | 684 to 692 | 45 |
| `fifth-gone` | 40 | 59, and **70,770 unsaved** | 49 / 418 / 883 | 44 / 285 / 413 | 680 to 729 | 60 |
| `uneven` | 60 | 68 / 201 / 381 | 56 / 132 / 179 | 67 / 190 / 401 | 684 to 702 | 60 |
| `weak-leaders` | 30 | 26 / 32 / 557 | 26 / 33 / 184 | 26 / 31 / 42 | 677 to 739 | 60 |
| `bursty` | 10 | 77 / 170 / 204 | 56 / 128 / 158 | 57 / 125 / 152 | 711 to 714 | 60 |
| `mixed-rush` | 30 | 33 / 2,957 / 4,440 | 38 / 1,434 / 4,506 | 41 / 3,244 / 6,930 | 535 to 564 | |
| `lan`, on disk | 10 | its line was cut off | 5.1 / 9.9 / 12.7 | 4.5 / 8.3 / 11.1 | 299, 306 | 8 |
| Simplex in turn with it, gathering for 4, 8 and 2 ms | 10 | 68 / 244 / 267 | 52 / 162 / 199 | 103 / 1,145 / 1,251 | 322 to 355 | |

- **This machine's first run was slow too:** `peak` with seed 94000 had 435 / 5,669 / 7,143, with all saved. The `fifth-gone` that collapsed was its first long run. We suspect memory that the host had yet to supply, and traced neither.
- `mixed-rush` lies within the 711 to 4,669 of [earlier builds](merging-the-timing-rules.md#in-turn-after-they-went), but above their median of about 1,000. They did not run in turn, so a loss is neither shown nor ruled out.
- Simplex was best at the longest gathering tried, so it may not be at its best. etcd was not installed on this machine, and its three runs failed to start.

## Wait against load

The same build and machine, with one run of 5 s for each rate and seed 94001. All were saved.

| A second | `lan`, on disk | s/M | `capacity`, in memory | s/M |
| --: | --- | --: | --- | --: |
| 5,000 | 2.9 / 7.3 / 9.9 | 1,313 | | |
| 20,000 | 4.2 / 7.5 / 11.4 | 509 | | |
| 80,000 | 7.2 / 14.3 / 18.5 | 210 | | |
| 120,000 | 10.5 / 20.6 / 25.8 | 153 | | |
| 150,000 | | | 10.8 / 24.0 / 39.0 | 137 |
| 160,000 | 15.6 / 38.3 / 54.1 | 137 | | |
| 175,000 | | | 11.8 / 29.0 / 39.4 | 126 |
| 200,000 | 25.1 / 98.8 / 152 | 123 | 15.8 / 48.0 / 56.1 | 122 |

So eight gateways hold **175,000 a second** with a p99 of 30, for 5 s, where the target is 200,000. No rate was high enough to leave any unsaved.
