# Power cuts on real machines

## The question

A vote now follows [one sync](one-sync.md), and the replicas keep their history in [packs](packs.md). Our own faulty disk drops what was not synced, but it shares our idea of what a sync does.
Does every saved promise survive when a real kernel and file system lose their power under load? That needs machines whose power can be cut, and twelve give a slot all ten witnesses.

## The run

`be5904ed` ran on twelve virtual machines of two cores, with a gateway on each, three replicas and two followers. A thirteenth, which was never cut, kept four `tidewater send --pipe` busy for 230 s.
They sent about 4,100 transactions a second, of 200 bytes on average and up to 2,000. A cut killed all processes and dropped what was not synced, and the nodes were started again 2 s later.

| Cut | Times | Saving paused for, s |
| --- | --: | --- |
| All twelve | 8 | 3.5 to 4.0 |
| Six, with all replicas; the other six | 1; 1 | 2.9; 2.7 |
| One | 1 | under 0.5 |

One cut of all came 5 s after the restart from another. A file that each machine wrote without a sync had lost all its lines by the end, so the cuts did drop data.

**All 888,811 promises settled at their index**, and no entry was in the log twice. Two gateways and both followers served the same log, byte for byte.
The 10,492 transactions that were answered `not_sent` were not in the log, and nor were the 37 that were `unknown`. One gateway mended a torn record from its second copy.

## What it cannot show

These cuts never tear a block of 4 KiB, and keep every file's creation and renaming once any file is synced. The store's own tests play those faults. The cuts were not timed into a handoff.
