# A vote waits for one sync

## Problem

After a power cut, a torn sync looks like a whole one that was damaged. [So each vote waited for a second sync](bugs/e17-losses-without-a-trace.md), whose frames vouch for the first. That was 0.9 of 9.7 ms in a trace of `lan`,
and half of all flushes.

## Ways to write it

`sync_bench` (`3831af89`; with 64 KiB of zeros, `09dd94f5`) has them all, and runs them in turn. These are microseconds on one virtual disk, with ext4 without a journal, on a loaded machine. The files were written beforehand.

| Way | Flushes | Bytes for 24 KiB | 1 writer, 24 KiB: p50 | Processor | 8 writers, 8 KiB | 10, 24 KiB | 10, 76 KiB |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Once, which is unsafe | 1 | 24 | 190 | 75 | 202 | 308 | 505 |
| A confirming sync | 2 | 28 | 257 | 93 | 328 | 465 | 661 |
| A small proof far away | 1 | 28 | 218 | 88 | 262 | 405 | 583 |
| Two adjacent copies, in one write | 1 | 48 | 192 | 72 | 217 | 398 | 781 |
| **Two copies far apart** | 1 | 48 | 225 | 85 | 287 | 483 | 863 |
| The same, both in flight by io_uring | 1 | 48 | 200 | 79 | 258 | 414 | 799 |
| The same, through the page cache | 1 | 48 | 234 | 101 | 261 | 429 | 792 |

We had expected the second copy to halve the wait. This disk's flush is so cheap that it gains about a tenth for small syncs, and loses for large ones. It pays where a flush is dear, where the file grows, and when
the confirming sync has to carry the next records.

- **A small proof is no answer.** A cut can leave the proof and tear the records, which looks the same as damage. A power cut of all would then often cost the votes.
- **Adjacent copies** either stay, and halve what the journal holds, or are overwritten by the next sync, which may be torn. A ring of their own needs a third write and a second writer.
- **io_uring** gains 25 to 70 µs here, and 0 to 45 in a growing file. Many containers forbid it, so it would be a second path.
- **Parity** was not built. It misses two faults in one sync, which the confirming sync notices.

## The design (`559c3c9d`)

The copy goes into the same file, 256 KiB ahead, so one `fdatasync` covers both on any file system. Frames state their own offset, so a copy cannot pass for a frame in its place. No format changes,
and the journal overwrites the copies as it grows. Recovery writes a bad frame back from its copy, syncs, and starts again.

A sync of over 96 KiB keeps the confirming sync. So 120,000 tx/s at a fragment each 3 ms is written twice and 200,000 once, and a disk that falls behind gets larger syncs and so fewer bytes.

We found two traps in the design, and `damage_beside_a_torn_write_hides_no_sync_that_was_reported` fails without either fix:

- A large write can be torn over the last sync's copy. So what lies before that copy is flushed first.
- That part may hold no whole frame, if the next record is huge. So such a record follows an empty frame.

Damage now has to hit two places 256 KiB apart, where two neighbouring blocks were enough. One fault is borne no more: a disk that reports the last flush and drops it, in a power cut that also sets `synced` back.

## Growing files

A sync that grows its file writes metadata too. The store had added 256 KiB of zeros whenever a sync of up to 32 KiB did. These are two copies, p50 / p99:

| | Written beforehand | Growing | 256 KiB of zeros |
| --- | --: | --: | --: |
| No journal, 8 writers, 8 KiB | 287 / 638 | 348 / 547 | 284 / 1,939 |
| No journal, 10 writers, 24 KiB | 483 / 901 | 600 / 1,085 | 537 / 3,478 |
| With a journal, on a loop device, 1 writer, 8 KiB | 274 / 480 | 617 / 1,552 | 316 / 1,322 |
| The same, 24 KiB | 416 / 693 | 841 / 2,592 | 395 / 2,495 |

After the first two rows we deleted the zeros, since writers that add them together make the tail. The last two showed that this doubles the wait on the usual ext4. So `24d113ea` adds a random 64 to 256 KiB after syncs of up to 16 KiB.
Larger ones fill the journal within half an hour, and it then reuses its files. Until then, a sync of 24 KiB on that loop device takes 841 µs, where two syncs with zeros took 445.

## The store as a whole

`journal_bench`, `09dd94f5` against `559c3c9d`, at a fragment each 3 ms. Others' writes made the times useless, so these are counts.

| 10 witnesses | Syncs for a fragment | Bytes written for each of the log's | Cores |
| --- | --- | --- | --- |
| 40,000 tx/s | 2.0 to 1.0 | 2.3 to 2.0 | 0.046 to 0.036 |
| 120,000, on a disk that lagged | 1.15 to 0.67 | 1.6 to 1.6 | 0.033 to 0.027 |
| 200,000 | 1.6 to 2.0 | 1.65 to 1.08 | 0.055 to 0.050 |

A node off duty takes 0.008 core and 112 wake-ups a second at 8 MB/s, and we left that. The dearest function, its one copy, has an eighth of it, and fewer writes would be larger ones, which [delay others' votes](shared-disk.md).

The threads that serve peers take the store's lock at a low priority. So the protocol's requests now queue if that lock is taken (`a0692fd8`). A test shows that it goes on, but we timed no gain.

## The order of the two writes

The copy was first written before the original. A disk that filled between the two left a copy with no room to mend from, so a start or a move dropped the folder's votes.
`moved-from-full-disks-lose-their-votes` met that once in two runs. The original now comes first.

The test that a loss is remembered failed one run in ten, where a new segment began at the close. Its disk also dropped the mark, which is a second fault, and the tear then took only padding and the confirming block. It now has the tear alone.

## Zeros ahead of every awaited sync

On [64 machines](where-the-wait-goes.md), whose data lies on ext4 with a journal, a witness's write and sync took 2.0 ms at the median. So every sync that a vote waits for now adds zeros for 12 to 36 more like it, if it has grown the file (`0bb8c65e`).
The median fell to 1.0 ms and users' by 1.9. The p99 of a sync stayed at 9 to 10, but seven receipts of ten do not wait for the witness that is adding zeros. Until the journal reuses its files, a witness writes half as much again.
