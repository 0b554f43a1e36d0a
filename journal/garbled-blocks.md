# A power cut that garbles a block

## Problem

The journal uses direct I/O, so it writes whole blocks of 4 KiB. A sync that ended inside a block wrote that block again with the next
records. A drive that loses power may leave noise in a block that it is writing, and the synced records in it are then gone. The `synced` file is left to the page cache,
so it is out of date after a power cut, and no later frame exists. Recovery took the loss for a torn tail, and a witness forgot a receipt without knowing.

The tests had missed it because the faulty disk only dropped sectors: old and new contents agree on the synced bytes. Once it filled touched blocks with noise
(`82265b8`), the crash test lost a synced record at its fifth seed.

## Options

All were built, and run against that test.

| option | commit | after a garbled block |
| --- | --- | --- |
| write the block again, as before | `82265b8` | records are lost unnoticed |
| also sync the `synced` file each time | `023d404` | records are lost, and the node treats its votes as unknown |
| keep the unfinished block in two slots of another file, in turn | `7bfef84` | nothing is lost |
| **pad each sync to a block boundary** | `3487647`, `8f98226` | nothing is lost |

`journal_bench` counted what each asks of the disk. It ran on tmpfs, where a sync ends before the next is asked for, so the counts barely vary. No times
are given: the machine was busy with builds. Each cell has the syncs, the kB written and the kB of space, for each fragment.

| option | 1 entry each 25 ms | 10 entries each 4 ms | 128 entries each 3.2 ms, as at peak |
| --- | --- | --- | --- |
| as before | 1.02, 4.7, 0.6 | 1.01, 9.2, 2.7 | 1.00, 54.0, 26.3 |
| sync `synced` | 2.02, 4.7, 0.6 | 2.01, 9.2, 2.7 | 2.00, 54.0, 26.1 |
| two slots | 1.17, 4.8, 0.7 | 1.60, 9.2, 2.7 | 2.00, 54.0, 26.2 |
| **padding** | 1.02, 9.0, 5.0 | 1.01, 8.3, 4.3 | 1.00, 55.1, 28.9 |

Bytes written include the zeros that are written ahead of small, frequent syncs.

## Why padding

It alone keeps one sync on the saving path. The slots could share the segment's file and its sync, which was not built; they would still take a second write
elsewhere on the disk, and a repair step in recovery. Padding is one more kind of frame, which readers skip.

The price is space while a gateway is on duty: a tenth more at peak, and about 160 kB a second beside an idle leader. A node that is off duty syncs about twice a second, and pays 4 kB for that.

## What went wrong on the way

With padding alone (`3487647`), 162 of 163 syncs at an idle leader's pace grew the file, against 26 before, and such a sync has to write metadata too. Zeros were only
written ahead when syncs came under 20 ms apart, and that pace is 25 ms. At 40 ms, 6 syncs grow the file, for twice the bytes written.

Recovery cut a torn tail at the last good frame. Cutting a file inside a block makes the file system write that block again, so it now cuts at the next boundary.

A longer run of the model test failed at seed 48, and the fault was the test's. It told pruning by entry index, and padded segments hold few enough records
that the first one pruned had only empty fragments. It now goes by position, and its three kinds of crash passed 800 seeds each.

## The other files

| file | finding |
| --- | --- |
| `synced` | Overwritten in place. Noise there cannot be told from damage that hides a loss, so the node gives up its votes and keeps its records. |
| indexes, `epochs`, the ledger's archive | Written to a new file, synced and renamed. |
| the ledger's `raft` | The same fault, through the page cache. Its frames now fill whole blocks, with the zeros inside the payload, so the format is unchanged. |
