# What the first fixes after 0.6.0 cost the saving path

Three of them touch it. The gateway keeps its account of fees with a few more additions for each transaction. The store writes an 80-byte note to the page cache at each sync. The Rust stream counts its answers.

`d1b6244b` and `4ca6f414` took turns on an idle virtual machine of 32 threads **without IFMA**, with `scripts/benchmark --short` and the seeds 110701 to 110703. Every answer was checked. No run had a violation or left anything unsaved.

| Row | Build | p50 | p99 | Processor seconds for a million |
| --- | --- | --- | --- | --- |
| `lan` | 0.6.0 | 5.2, 4.8, 4.6 | 16.0, 8.9, 8.4 | 306, 308, 305 |
| | With the fixes | 5.0, 4.8, 4.7 | 9.5, 8.3, 8.4 | 311, 309, 303 |
| `peak`, data in memory | 0.6.0 | 88.8, 44.2, 39.3 | 780, 92.2, 79.4 | 703, 680, 678 |
| | With the fixes | 38.8, 47.9, 38.1 | 73.7, 98.8, 78.3 | 686, 675, 684 |

No cost shows. The old build's first runs were also the machine's first, which are known to be slow, so they show no gain either. `failover` ran once on each build, with seed 110711, and ended with no violation.

Later commits changed the gateway's account again, and were not timed. The lab still runs a client of its own, so these rows say nothing of [the shipped clients' budget](retry-budget.md).
