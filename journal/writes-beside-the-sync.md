# Writes beside the sync

## The problem

When 72 nodes share one disk, `peak` has a p99 of 97 to 166 ms, against 45 to 55 with its data in memory. A profile had them writing 1,020 MB/s where the log needs 620.
The slowest waits came in a slot's last 500 ms, when all gateways sync a wish and a vote. Nodes with a disk each do not meet this, but a cloud volume's allowance is spent by the same writes.

## Zeros

A sync that a vote waits for [adds zeros ahead](one-sync.md#zeros-ahead-of-every-awaited-sync), in proportion to its size, so that the next ones need not grow the file.
A gateway off duty votes a few times in a slot, with megabytes of the log in between. So each vote wrote up to 2 MiB of zeros, which the log overwrote before the next vote could gain from them.

| Option | Verdict |
| --- | --- |
| No zeros at all | On 64 machines whose file system has a journal, that cost users 1.9 ms at the median. |
| Zeros only if the last awaited sync was recent | It needs a time to tune. |
| **Zeros only if nothing was written since the last sync** | A witness syncs all that it gets, and a gateway off duty writes in the background. The store already knows which it did. |

`journal_bench DIR 10 62 160 4000 5` has the peak's writes without its processor load. It ran in turn on one virtual disk, beside builds.

| | Before (`530013a2`) | After (`f46a29ed`) | The least |
| --- | --- | --- | --- |
| A witness's sync, p99 in ms | 50, 156, 92 | 14, 20, 21 | |
| Its median, in µs | 638, 645, 927 | 587, 683, 688 | |
| Written, GB | 4.6 | 3.9 | 3.0 |

What remains is the witnesses' own: their zeros, and the [second copy](garbled-blocks.md) of each sync. Both end in a shorter wait, and the zeros end once the journal reuses its files.

## The storm of notes

A gateway notes a peer's wish [whenever that peer's run has doubled](moves.md). Gateways that started together double together, in slots 3, 7, 15 and so on. Each then replaced its notes up to 24 times, with two syncs for each.

Those wishes now wait until a later slot's arrives, so one write has them all. A run's first wish is still written at once, and so is everything that another gateway waits for.
The price is that a doubling reaches the disk a slot later, which is little beside the half of a run by which such a note lags anyway. A pause after each write was rejected, since it also delays the notes that are awaited.
This has a test that counts the writes, and was not timed by itself.
