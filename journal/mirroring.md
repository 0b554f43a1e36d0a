# Loss that takes whole sends, on quiet and on crowded machines

## The problem

[Standing in](standing-in.md) ended the collapse where a loss takes a whole send, but missed both targets: 36 ms with independent sends, and 50 in spells of 4 ms.
A witness needs about 45 shares for each fragment, each from a link of its own, so it nearly always lacked one and borrowed it after the outline had come.
We had run these cases only with the costs of quiet machines. With those of [tunnelled machines](tunnelled-machines.md), both still collapsed.

Figures are p50 / p99 in ms from 3 or 4 s of `simulate`, at 20% loss on gigabit lines, one run each. The numbers under trial came from the environment.

## Quiet machines (seed 1)

| Variant, on `b315b1e` | Whole sends | Spells |
| --- | --- | --- |
| Before | 33.8 / 44.7 | 41.7 / 62.6 |
| Short batches | 31.6 / 42.0 | 42.1 / 62.6, with 40% more packets |
| and copies at even gaps | 31.0 / 40.6 | 42.2 / 64.5 |
| Short batches, and mirroring to one neighbour | 30.2 / 40.7 | 38.1 / 64.3 |
| Short batches, mirroring to two, and only two copies from the gateway | 31.9 / 46.7 | 49.2 / 114 |
| Short batches, mirroring to two, and offering the leader every piece | 32.3 / 46.8 | 39.2 / 63.6 |
| Short batches, and even gaps of 1 ms | 30.4 / 39.3 | |
| Mirroring alone | | 38.8 / 59.1 |
| Four copies alone | | 39.2 / 58.4 |
| Three lenders, and the leader asked after 4 ms | | 41.9 / 66.3 |

So batches should be short unless runs are long, and a run has to be counted in sends where sends are lost whole. Gaps should widen only as far as runs last.

## What a copy may cost

A copy that rides with the next message costs bytes. One that leaves on a timer costs a send, and a tunnelled machine pays 80 µs for each that arrives.
All rows but the first have the changes above (`b99e592`).

| Copies, and how many get a send of their own | Quiet: sends | Quiet: spells | Tunnelled: sends | Tunnelled: spells |
| --- | --- | --- | --- | --- |
| Before: 3, 3 | 34 / 45 | 42 / 63 | 102 / 1,106 | 2,277 / 5,702 |
| 3, 3 | 30 / 39 | 39 / 59 | 84 / 963 | 87 / 321 |
| 3, 2 | | | 49 / 87 | 102 / 1,143 |
| 4, 3 | **30 / 39** | **37 / 56** | 53 / 161 | 582 / 3,785 |
| 4, 2 | 30 / 40 | 37 / 55 | 48 / 85 | 59 / 123 |
| 4, 1 | 31 / 46 | 38 / 60 | **50 / 71** | **53 / 83** |

No row is best on both kinds of machine. The verdict that already chooses the batches now chooses between the bold cells, and allows mirroring, which checks every signature twice.

## What is left

Both targets are still missed on quiet machines, where the floors are 29 and 37. The floor sends one message on each link and repeats it every 2 ms.
A transaction here shares its fragment's fate, and that waits for the unluckiest of 45 links at each of seven witnesses. A leader that carried everything would
have one link to each, but needs 700 Mbit/s before any redundancy.

We did not build two ideas. Witnesses could pass outlines to each other, but shares are not signed, so one liar could slow its neighbours. And gateways could time their pieces
to meet the leader's cuts. With the jitter of crowded machines, one piece in eight would miss its cut and wait a whole period, so we estimate the gain at 1 to 2 ms.
