# An answer waits for nothing but receipts

**This was built (`f675f2fd`), measured and [taken out again](#why-it-was-taken-out).** "Now" below means that commit.

## Problem

A saved answer [waited for another thread](bugs/mapped-file-kills-a-gateway.md) to write its record into a file that outlives the process. That is a wake-up and a write on every answer's way. A write that took 50 ms switched to a second mode,
in which answers left with no record. Each record was also encoded twice and written to two files, of which one was filled with 2 MiB of zeros every 10 s. The simulator had none of this.

The least that an answer needs is the check of its receipts and one write to the client.

## What has to be kept

| Duty, if the fragment loses | Needs | Known from |
| --- | --- | --- |
| Have the transaction ordered again | Its bytes, and its place among the connection's others | Admission, a trip before the answer |
| Claim for the promise | Also the header, a Merkle path and the receipts | The answer itself |

So the first can be stored for free, and the second cannot. With only the data folder, no design has all three of these: the answer waits for no write, a hung disk stops nothing, and the receipts outlive a crash at any instant.

| Option | Against it |
| --- | --- |
| Write on the protocol's thread | A frozen or hung file system stops the gateway's duties. |
| A mapped file | [Tried](answer-before-the-sync.md). It blocks in the same way once a page is clean, and can kill the process. |
| A file in shared memory | It would have all three. But it lies outside the data folder, leaks after a kill, and is gone when a container restarts. |
| An asynchronous write by the kernel | A buffered one is cancelled when the process dies. A direct one competes with witnesses' syncs. |
| Sync each transaction while it travels | Up to 2,000 syncs a second on a LAN, on the disk that users wait for. It still would not keep the receipts. |
| Write the transaction early, and the receipts in the next batch | One wake-up fewer, but a crash would lose 100 ms of receipts. |
| **Write the transaction early, and the receipts beside the answer** | A crash can lose the receipts of the last wake-up. |

Only the last was built.

## Design

Each batch that leaves for a leader is appended to that slot's file. The record of a promise follows in the same file, without the bytes that it has already. One thread writes and never syncs. Another syncs ten times a second, as before,
and only files that have new promises, so there are no more syncs than there were.

A new process takes back its promises first, and then every forwarded transaction with no record, in order. The log drops those that it has. Some were never answered, which is allowed: they could not be refused any more, and a leader could have ordered them.

- **The order of a connection** survives because only a prefix is sent again. Nothing is appended behind a failed write, a queue that overflows closes its slot, and reading stops at damage. Transactions from an appeal are not stored, since their order is another gateway's.
- **They go** once the final log is past their slot. By then each has a record, or has been stored again for a later leader. Inherited ones stay until they expire, in case of a second crash.

## The duties, before and after

| Fault | Before | Now |
| --- | --- | --- |
| Crash, sound disk | Both kept | Sending again is kept. Claiming is kept, **except for answers that left between the writer's wake-up and its write**. |
| Crash, slow syncs | Both kept, until the file was 1.5 MiB behind | As with a sound disk, with no such limit |
| Crash, slow or hung writes | Both lost after 50 ms. Shorter stalls held the answers up. | The receipts are lost for as long as the stall, and transactions from a trip after its start. |
| Crash, full disk | Both lost, unless the file system still gave the zeroed blocks | Both lost |
| Power cut | Both lost for 100 ms and two syncs | The same for claims. A sync also keeps the transactions that are travelling. |
| No crash, any disk | Both kept, from memory | The same |

The first and third rows are weaker than before, and we found no way around that but the wait. Receipts that a crash loses matter only if the fragment then loses too, no other gateway has its certificate, and too few witnesses are left to
give their receipts again. [Otherwise its holders claim](holders-claim.md). The user has the evidence in any case. A power cut had that same gap already, a thousand times wider than the first row's.

## Tests

`answering::tests` has one for each row. `saving::what_an_earlier_process_forwarded_goes_to_the_next_leader_unless_the_log_keeps_it` covers the resending. `simulate` now runs this code, on a modelled folder that outlives a kill and is cut by a power loss.

## Figures

**We expected half a millisecond on a LAN, and measured no gain.** These are `lan` on disk, for 6 s each and in turn, on 32 cores without IFMA. Cells are p50 / p99 in ms, and processor seconds for a million.

| Seed | Before (`0d8a1391`) | After (`1ab16445`, whose other change does not bear on a LAN) |
| --- | --- | --- |
| 561 | 10.9 / 62.5, 314 | 6.0 / 25.3, 282 |
| 562 | 6.3 / 24.1, 291 | 6.2 / 27.1, 288 |
| 563 | 5.6 / 20.5, 273 | 6.1 / 24.3, 296 |

The first run of all was slow in `peak` too, so do not read a gain into it. Our guess for the rest, untested: the thread that wrote also sent the answers, which the loop now does, and a gateway wakes the writer twice for each batch.
[`peak` on disk](the-way-back.md) did not change beyond its noise either. What is gained is a mode and a file less, and that a stalled write holds up no answer.

## Why it was taken out

The condition was that a gateway's duty to claim gets no weaker, and two rows above are weaker. That might have been worth a large gain, but one machine showed none.
On [64 machines](routes-on-64-machines.md) the answer's stage was about 1 ms shorter than 0.5.0's, of 33, and the transport had changed too. Release 0.5.0 also could not read the new records, which an operator needs to go back before version 7.

So an answer still waits for one write that needs no sync, and `simulate` still leaves that out. The untried way to have both is the file in shared memory.
