# Exposing a backup that is written into the existing files

## The problem

`restic restore` writes into the files that are there, so `synced` keeps its inode, birth time and reserve. [The first fix](bugs/a-backup-written-in-place-passes-for-the-folder.md) wrote a note beside the key in each sync.
Two cases showed its faults: a power cut took the note's last 30 s, and a frozen volume stopped every vote. It also did nothing if the note was restored too, or could not be written.

## What a fix has to be

A vote leaves after one sync of data that is overwritten in place. Nothing else is durable at that moment, and a restore can put those bytes and their time of modification back. What remains is the change time, which `chown -R` sets as well.
So a start cannot tell "voted, lost power, was restored" from "lost power, had its owner changed", unless something durable has changed between the backup and the vote. That is either a second sync for every vote,
or one step that follows the backup itself.

| Option | Verdict |
| --- | --- |
| Sync the note with each vote | Doubles the syncs that users wait for, on a second volume that may hang. |
| Sync the note on a thread | Misses a backup of the last second, and every restore that includes the note. |
| Distrust a changed change time | Kubernetes' `fsGroup` and many entry points change it at each start. A power cut of all would then need a sign-off. |
| Unwritten extents, which a restore cannot bring back | Each sync would commit metadata, which takes twice as long. |
| Peers' memory | It is used already, and is restored too when all holders are. |
| A name that changes with each sync | Needs no sync for a kill, but a power cut takes it, and `cp -a` of a running folder would fail on vanished files. |
| A symbolic link or a hard link, which restic makes anew | True of one tool. |
| Replace `synced` on a timer alone | Misses a backup that is younger than the timer. |
| **Replace `synced` when a program has opened it, and on a timer** | Built. The others were only argued. |

## Why it is exact for a backup of the live files

After each sync the node writes the new address into `synced`, and then asks inotify whether the file was opened. If so, it replaces the file before it reports the sync, and the backup names an inode that is gone.
If not, any later reader finds the new address, and its copy of the journal either reaches that or counts as damaged.

## What went

- The note `node.key.runs.synced`. The remaining note now follows the slot, on a thread of its own, so it still exposes a snapshot of the data volume from the latest run.
- The reserve, and the look whether a defragmenter has freed it, except on file systems with no birth time. So a defragmenter no longer costs a stopped gateway its votes. A mark of 0.6.0 is still held to its reserve.

## Traps

- A backup of hard links opens nothing, and keeps the old inode alive. So a replaced file is overwritten with a mark that names no file.
- A backup of a stopped folder, a move, and then a restore on the first machine would pass without the reserve. So `move` replaces the file too.
- A listing on btrfs can miss a file that is being replaced, and the node stops if `synced` is gone. It now tries to open the file first.
- Several of the store's tests played a power cut by writing all of an earlier `synced` over the file. That is a restore in place, and is now noticed. They set only the address back.

## Cost

- Each sync: one read of the inotify queue, in place of the write to the note.
- The first sync after a backup waits for two more. On a full disk it is not reported until there is room for one small file.
- Every 2 to 4 s the writer's thread spends two syncs between votes, and once a slot the note takes one on its own thread. Each takes at most a hundredth of a slow disk's time.
- One inotify instance for each process. Without one the node warns, and has only the timer.

One store synced a receipt every 1 to 4 ms, 3,000 times. The code before (`538e4e9d`) and after ran side by side on one ext4 disk, four times, on a shared machine with a load of about 30.
This includes [the bound for notices](bugs/last-receipt-after-a-power-cut.md). No whole cluster was timed.

| Microseconds until a sync is reported | Before | After |
| --- | --: | --: |
| Median | 508 to 553 | 508 to 553 |
| 99th percentile | 1,337 to 1,989 | 1,346 to 2,191 |
| 99.9th percentile | 3,098 to 7,052 | 3,671 to 8,486 |

On tmpfs the median was 103 before and 101 after. An earlier try ran them in turn at a load of 60, and showed mostly that load: medians of 1.9 to 5.9 ms before, and 4.0 to 5.8 ms after.

## What is left

- A backup that was read from a snapshot of the volume, or over NFS from another machine, passes if no replacement has followed it: at most 4 s of running on a quick disk. The note shortens that to a slot or two.
- With no birth times, a later `synced` can have the backup's inode number again. A restore that does not truncate is then exposed only by the note.
- A snapshot of the data volume that is younger than the noted slot passes. The first fix caught that after a kill, at the price of waiting for the note's volume.
