# The journal on disk

## Problem

A witness syncs every fragment before its receipt, so the sync is on the 50 ms path. In a 64-gateway test, 72 nodes share
one disk at 8 MB/s each, and most of them sync only twice a second. A layout that is fastest for one witness can starve all of them.

## Layouts

All four are in `journal_bench` at commit 21247fa; the losers were removed after it. Time from `sync` to its notice, p50 / p99 in
ms, for runs of 2 s at optimisation level 2, on ext4 on a virtual disk. The 32-core machine was busy with other builds and tests:
load 20 in the first figure of each cell, and 33 in the second.

| layout | 1 node, 2 KB each 1 ms | 7 nodes, 16 KB each 2 ms | 8 nodes, 50 KB each 0.5 ms |
| --- | --- | --- | --- |
| page cache, growing file | 0.77 / 2.1; 1.45 / 10.8 | 1.31 / 4.1; 1.70 / 7.8 | 5.5 / 22; 5.1 / 31 |
| direct, growing file | 0.63 / 1.6; 0.64 / 6.7 | 0.98 / 3.4; 0.87 / 5.5 | 8.5 / 42; 8.4 / 47 |
| direct, next segment zeroed in the background | 0.47 / 1.0; 0.50 / 7.4 | 0.77 / 108; 1.99 / 93 | 1,928 / 3,330; 335 / 951 |
| **direct, 256 KiB of zeros ahead while syncs are small and frequent** | 0.45 / 1.3; 0.96 / 9.5 | 0.73 / 2.5; 0.72 / 5.9 | 5.2 / 23; 4.6 / 28 |

Zeroing whole segments was expected to win, and does for one node. With several, the fills queue in front of other nodes' syncs, and at
800 MB/s writing every byte twice is more than the disk can do. The chosen layout gets most of the gain for small writes, and writes
no zeros for writes over 32 KiB or syncs more than 20 ms apart (40 ms since [syncs are padded](garbled-blocks.md)). Once the retention window is full, pruned files are overwritten, which
needs no zeros. In the last column the chosen layout should issue the same writes as the plain direct one, so the gap between them is probably noise.

The last column misses the 3.5 ms that a LAN needs, in every layout. Later runs of the chosen one gave 1.2 / 5.0 for one node at 100 MB/s,
1.7 / 5.2 for four, and 3.4 / 22 for eight. Bare direct writes of 128 KiB with a sync, from eight processes in the same minute, gave 2.4 / 8.2 on a
growing file, 1.9 / 4.6 after `fallocate` and 1.6 / 4.5 when overwriting, at only 345 to 454 MB/s in all. So the busy disk was most of it.
`fallocate` deserves a trial on a quiet machine.

## Addresses are given out at append

The size of a record is known without encoding it, so `append` can assign its place in the file at once. One queue is then the read cache,
the write queue and the source for rewriting after a failed sync, and the log needs no word from the writer's thread. A fragment, a receipt,
a certificate and a sync request cost the caller 8 to 32 µs together at the median.

## Index

Each transaction gets 8 bytes: 32 bits of its id and its place. A hit is confirmed against the fragment, so a collision costs a read and cannot give a
wrong answer. A look-up guesses its page from the id, which needs no memory for each segment beyond a summary. A Bloom filter would need 50 MB
for the default window at 10 bits an entry, and was not built.

For 4 million entries (810 MB), indexes took 38 MB, and their thread 48 ns of user time and 28 ns of system time an entry, a little over the 60 ns aimed
for. A miss across all of it took 1.6 ms, and grows with the number of segments. Peak RSS was 35 MB after one million entries and 37 MB after four.
A restart took 0.29 s, or 0.87 s when checking all 810 MB as the replay window.

## Torn or lost?

A bad last frame may be a torn write, which is harmless, or a synced vote gone, which is not. Two signs tell them apart without a second sync: each frame says how
much was synced before it, and a small file gets the synced address after each sync, through the page cache.

The first version ignored a failed write of that file, and did not bring it up to date after recovery. Either leaves it stale, and later damage to the last records then passes
for a torn tail. The corruption test failed at seed 19, just past the 16 that it ran by default. Both are closed, and the default is 24 seeds.

Recovery has one repair, which is to cut the journal at the damage. Any prefix is a state that the node once had, so the test can demand exactly that.
The price is that one flipped bit in the last 33 slots costs a gateway everything after it, and its votes.
