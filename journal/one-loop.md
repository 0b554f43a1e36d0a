# One loop for all that users wait for

## The problem

A transaction crossed about twelve threads, and a gateway on duty woke up to 10,000 times a second. On shared hosts a wake-up can take a millisecond.
The periods of pieces and fragments were shares of the measured wait, so every delay lengthened them, and they the wait.
Six mechanisms made up for copies that the transport never repaired.

## What was built

| Commit | Step |
| --- | --- |
| `afa821d7` | The port has a second socket. A four-instruction filter in the kernel steers the links' datagrams to it. |
| `441455d5` | The loop reads the clients' streams. |
| `8de522b7` | It reads, checks and sends on [the links](streams.md). |
| `44703baa` | Periods follow from distance. Parity over outlines, borrowing, lending, mirroring, offers and the headroom mode go. |
| `23ed9904` | A busy loop rests between readings. |
| `bfcb3814` | It checks signatures for no longer than a rest. |
| `713c05df` | The second collector answers only for a silent first, or on lossy links. |

**Two sockets, and not one reader that sorts.** One reader wakes for each of the relay's datagrams, and then wakes the relay's thread. Two queues also keep a stranger's flood out of the
votes' buffer. A second port would have done the same, at the price of a new firewall rule for every operator. Neither of the others was built.
The first socket is bound alone and only then marked as shared, so a second process on that port is still refused.

**The loop does not own the turn.** The thread that ends a sync may take it, and sends the receipts itself. A strict owner would add a seventh wake-up.

## What each step gave

These are single runs of 10 or 12 s with blocks of 2 s, as p50 / p99 in ms. The last column is processor seconds for a million. Rows with one number ran on one machine, in turn.
The machine had 32 threads and no IFMA, and `peak` overloads it with every build.

| | Build | Scenario | Wait | Processor |
| --- | --- | --- | --- | --: |
| 1 | before `8de522b7` | `peak` | 2,392 / 13% unsaved | 740 |
| 1 | `8de522b7`, links on the loop | `peak` | 202 / 3,858 | 590 |
| 1 | the same two | `peak` at 20,000 a second | 49 / 551, then 44 / 92 | |
| 2 | `6a11ee57`, the old path | `lan` | 11.6 / 23.9 | 313 |
| 2 | `4ee7e9db`, loop, links and periods | `lan` | **18.7 / 71** | 266 |
| 3 | `2f512757`, with bounded checks and [one sync](one-sync.md) | `lan` | 6.8 / 20.7 | 348 |

The clients' streams, the periods and the rest were not timed by themselves.

**The wrong guess was that a loop should check all that it reads.** Without IFMA 32 KiB take 2 ms, and a transaction passes a loop six times, each behind such a round.
The trial `f62a326c` showed it on a loaded machine: 20.1 / 49.7 as built, 24.1 / 52.2 with periods twice as long, and 11.6 / 32.1 with those periods and every check on other threads.
Handing over cost a third more processor time. So the limit is now a time, which follows from the processor's kind and from the distance.

**The second collector** is unproven. With `e51ed046`, `peak` took 546 processor seconds with its answer held back and 558 without, in runs that differed in stolen time.
On 64 machines one seed gave 36 / 82 and 38 / 924, where a single gateway made the second tail.
Holding it back also fails a gateway whose link to the first collector alone is cut. So it is reverted.

## Where the processor time is

The aim was 300 seconds for a million at `peak`. With IFMA it is 510 to 560, from 610. Of a mean gateway's 0.30 core, the loop takes 0.15, the relay 0.07, and the checking threads 0.02.
A third of the loop is signatures, and nothing else in it has over 6%. The lab's delay and marks take about a tenth of all.

Fewer wake-ups saved less than the profile had promised. A guess at why: 75 processes share the caches and each core's two threads. A signature takes 6.6 µs there, and 2.4 in a benchmark.
Without IFMA, the twelve checks of each signature take 270 of the 300 seconds by themselves.

## What is left of the old path

Dealing, the two windows with their many cases, and the modes for narrow lines and lines in doubt. The data path is still part of `protocol`, and entries still cross into `safety` without a type that shows them checked.
