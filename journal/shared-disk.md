# The sync that waited for everyone else

## The problem

Once signatures and client connections had become cheap, `peak` still had a p99 of 77 to 106 ms, and the `sync` stage a mean of 8 to
13 ms. Seven bare writers on the same disk need 0.55. The same run on a memory file system had a mean of 0.8.

The disk was not full: 600 MB/s is within what it can take. But all 72 nodes got each relay bundle at the same moment and wrote it at
once, 18 MB in a burst, and the device serves one queue.

## A model first

Seven threads write 40 KB and sync every 5 ms, beside 65 that write 8.3 MB/s each and sync twice a second. Time until the fifth has synced:

| The 65 write | p50 | p90 | p99 |
| --- | --: | --: | --: |
| 256 KiB, together | 1.5, 2.0 | 10.0, 11.3 | 14.1, 15.8 |
| 256 KiB, at random phases | 1.5 | 2.4 | 4.5 |
| 128 KiB, at random phases | 1.5 | 2.0 | 3.2 |
| 1 MiB, at random phases | 2.1 | 4.3 | 8.9 |
| 256 KiB, at random phases, after `fallocate` | 1.5 | 2.3 | 10.6 |

## What was changed

Each step was found by printing the p99 for every 60 ms of a run beside the slow syncs that began then.

| Step | Commit | `peak` p99, one run of 5 or 6 s each |
| --- | --- | --- |
| Before | | 77, 86, 106 |
| Unasked writes wait 4 to 36 ms and go in parts; checkpoint votes are spread over 200 ms | `158dea8` | 46, 54, 52, 57 |
| One checkpoint a second, clear of the handoffs; segments end at random sizes, so that indexes are not all written at once | `7546ca4` | 46, 57 |
| The ledger pauses after each 256 KiB | `c0f5553` | 52, 50, 50 |

Only the first step is larger than the noise in `peak`. The others removed spikes that the timeline showed, and the last took `lan`
from 21 to 16 and from 10.7 to 7.9 in two pairs of runs. On an idle machine without IFMA, six pairs showed nothing for it (29.8 and 28.7).

On machines of their own, nodes share no disk, and these changes only cost: a transaction is final about half a second later.

## Left

What remains of the tail is still mostly the disk. In calm tenths of a second `peak` has a p99 of 33 to 36. Wishes, arming votes and
checkpoint votes make 64 nodes sync within a short time, and those moments have 45 to 70.

A later [trace of the disk](tails.md) did not confirm that: those moments had quick syncs and a busy processor.
