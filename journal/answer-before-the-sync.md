# A saved answer leaves before the gateway's own sync

## Problem

[Since 0.3.0](bugs/e15-promise-leaves-before-its-record.md) a gateway synced a record of each promise before it answered, so that it could claim for it. In a trace of `lan` that was 1.9 of 9.7 ms,
with two thread hops, and 0.05 to 0.12 core on every gateway. It also made a slow disk slow for that gateway's users, which had needed [a loop that judged disks](bugs/slow-disk-delays-a-ready-gateway.md),
overlapping batches, and a thread that freed overdue answers.

[A fragment's holders claim for it now](holders-claim.md), so the record matters only if they are all gone. No design can have it synced with no wait, since the receipts in it come last.

## Options

We wanted a crash of the process to lose nothing still. Three cases check that: one kills the gateway as it answers, and two look for the record as each answer arrives.

| Option | Verdict |
| --- | --- |
| Answer, and write in the next batch | The simplest. A crash loses 100 ms of records. |
| Let the storing thread write, answer, and then sync | It keeps a hop on the path, and 250 wake-ups a second. |
| Write on the protocol's thread | A buffered write updates the file's times, and so can wait for the file system's journal each time. |
| **Copy it into a mapped file** (`3831af89`) | No system call and no wake-up, and the page cache outlives the process. |

Only the last was built. It [could kill the gateway](bugs/mapped-file-kills-a-gateway.md), so a form of the second has replaced it.

A store to a mapped page calls the file system only if the page is clean. So another thread fills each file with zeros and touches every page, nobody syncs it, and it is deleted before the kernel's
30 s are up. The durable copy goes to the slot's file as before, ten times a second. Something else can still have the file written out, such as `sync`, a freeze, or a flood of dirty pages. The next stores then
fault, and wait if the file system is frozen or hangs at that moment. We found no way to exclude that.

The pause of 100 ms trades the gap after a power cut against cost. A buffered append and its sync take about 0.2 ms of processor time, and several sleeps.

## What went with it

- **Signed answers** still wait for their sync. If the saved answer comes first, the signed one leaves just before it, since its fragment then has holders. So no answer waits for a hung disk, and no timer is needed.
- **A dropped fragment** had stopped the protocol until it was synced, for 2 s at most. It now pauses the journal's writer, with no limit, and a long pause counts as a stalled disk.
- **The loop that judged disks** is deleted, and so are the overlapping batches and their pool of threads.

## Figures

Eight gateways on four cores of a loaded machine took 5,000 tx/s. The earlier build was optimised more, and the cores were full, so the waits said nothing: 5.4 ms before and 6.0 after, then 30 and 12.

| One gateway's storing threads, two runs | Before | After |
| --- | --: | --: |
| Cores | 0.042, 0.020 | 0.005, 0.004 |
| Times scheduled a second | 2,608, 923 | 72, 64 |

We had aimed at a few dozen. We take the rest for each sync's sleeps in the kernel.

A gateway whose syncs take 300 ms now answers in 4 ms at the median, as the others do. It took 316 ms or more before, and said that it was not ready.
