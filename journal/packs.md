# A replica's history in packs

## The problem

A model that tried faults from public reports found two. A quiet chain with the defaults made 100,800 files a day on each replica, of
10 KiB each. At ext4's one inode for 16 KiB, a disk of 100 GiB would run out after 65 days, on all replicas together. And a start read
from every file before it was ready, at 0.55 ms each on a cold disk: a minute for each day of the chain's age.

A profile added a third. Where replicas share a disk with gateways, 81% of the slowest saves fell in the 200 ms in which the replicas took their uploads.

## Options

Only the chosen one was built. The others were argued, from what their designs are known to be.

| Option | Why not |
| --- | --- |
| RocksDB or fjall, with large values kept apart | A write goes to a log and then to its file, and room comes back by copying, which a full disk cannot do. They do their own I/O, so no fault test's disk would reach them. |
| redb or LMDB | One tree in one file: a bad sector in an inner page hides all beneath it. Today damage costs one file, which another replica replaces. |
| Keep writing loose files, and pack them later | The smallest change, but each byte is written twice. |
| One log cut by size, with an index | The fewest files. But the index is more state that can be wrong after a crash, and it either grows in memory or is a store of its own. |
| **A pack for each range of keys** | Chosen. The key says which pack to open, and a scan of that pack is its index. |

The files never change and are named by rising numbers, so most of what a database does is not needed.

## The design

| Question | Answer | Why |
| --- | --- | --- |
| How is a write atomic? | The body is written and synced, and then the head, which has a checksum of its own | With one sync, a torn body could hide behind a whole head, and the replica would vouch for it. Two syncs are what a loose file took. A file under 4 KiB takes one. |
| How does a scan get past damage? | Each block that is no head begins with a zero | Users choose a piece's bytes, and could put a head there. A salt would do too, but would have to be stored somewhere. |
| How is one file deleted? | A hole is punched, and the pack goes with its last file | It needs no room, and pruning still deletes just what it has read back. Without holes, room comes back a pack at a time. |
| What if someone removes or cuts a pack meanwhile? | Each use opens it by its name, and scans again if it is another file or has another length | Old fault tests do that to a running replica. |
| What may a start skip? | The blocks in the note `counted`, if each pack that it names [still has them](bugs/ready-with-a-hole-and-lost-behind-a-link.md) | An earlier release [trusted a bare height](bugs/01-ready-without-its-batches.md), and was ready with an empty folder. |
| When do packs begin? | Once rules 7 are published | Until then a replica may go back to 0.5.0. |
| How do old files move? | One by one: append, read back, delete. Readers look for a loose file first. | There is no state to recover, and the replica is ready meanwhile. |

Archives keep one object for each file, so those of every release read as before. A folder that is an archive still takes 100,000 inodes a day.

## Figures

| | 0.5.0 | Packs |
| --- | --: | --: |
| New files a day, quiet or busy, worked out from the ranges | 100,800 or more | under 110 |
| Files read before it is ready, at 300 and 1,200 blocks | all, about 360 and 1,440 | 5 and 5 |

The second row is from the case `replica-reads-every-old-file-before-it-is-ready`. A start still opens each pack once, without reading it:
36,000 for each year of age. That was not timed.

## Checks

- `no_power_cut_loses_…` cuts the power under writers, a remover and the move of loose files, with torn and garbled blocks. It passed 600 seeds. Without the sync between body and head, it fails at seed 4.
- The replicas' folders of every kept release move into packs unchanged.
- The case `loose-files-move-into-packs-through-kills` ran from 0.5.0, back to it, and on to rules 7 under load. After 71 kills each replica had all 1,233 files, byte for byte.
- `quiet-ledger-runs-out-of-inodes-with-no-warning` ends early with packs, since it takes a pack's size for each file's. With a genesis of version 6 it goes on to use up the inodes, and `doctor` names them before and after.

A model that wrote none of this then cut the power during the move on ext4 and XFS, and damaged packs in 16 ways. It found no loss, and these faults:

- A pack that was cut short under a running replica grew back with the next append, and so passed the note's check. So did one that was zeroed in place. The replica was ready without those pieces.
  A pack that loses files now voids the note and starts a new count, and a start reads one head from each of the 16 newest packs of a kind. Doing so for all would bring back a start that grows with age.
- With that mended, the same program still showed one piece missing. The cut had gone through it, and its head passed for whole once the pack had grown again. An append now wipes such a head first.
- On a nearly full disk each failed append left a gap. The last one is now cut off again.

## Pace

Bulk writes go to the disk 256 KiB at a time, as before. **A pause between them was built (`8eefad56`), did not win, and is gone.** It was up to 3 ms, shrank as bytes waited, and ended at 16 MiB, so it capped no rate. A fixed pause with a
sync for each chunk had taken the p99 of `lan` from 9.2, 9.7 and 10.3 ms to 6.4, 8.0 and 8.2, and capped uploads at 87 MB/s. The sync was left out here, since
it would cost a disk with slow syncs eight of them for a piece.

On whole nodes, `lan` ran with and without it in turn, on 32 idle threads without IFMA, with seeds 63101 to 63104. The medians were equal.

| | p99 of each run (ms) |
| --- | --- |
| No pause (`6c20116d`) | 22.3, 21.6, 25.9, 27.6 |
| Pause (`88136d0a`) | 29.8, 19.4, 20.4, 21.7 |

Syncs were only 5 to 7% of the slowest waits there. Try it again with IFMA, once the loop no longer makes the tail.

A model of it had shown little more: three writers with a burst of 6 MiB each second, beside a probe that syncs 4 KiB
each millisecond. The variants took turns, twelve seconds each, on a disk that builds were using too.

| Writers | Probe's p90 (ms) | p99 | p99.9 |
| --- | --: | --: | --: |
| None | 2.9 | 26 | 89 |
| No pause | 2.7 | 8.9 | 58 |
| Pause | 2.4 | 7.0 | 12 |
| Pause and sync | 2.1 | 6.6 | 9.9 |

The first row shows that the others' noise was larger than these differences.

## What is left

- Damage inside an old pack that the file system does not see is found by a reader, the patrol or the scrub, and no longer by a start.
- A head that could not be read in a scan stays unseen until the pack is scanned again, as after a restart. The file is fetched from elsewhere, and that pack is never deleted whole.
- A chain that has not adopted rules 7 still makes loose files. `doctor`, a metric and an alert watch the inodes.
