# Should the loop only decide?

**Not on the machines that we could measure.** A thread for clients, users' signatures off the loop, and polling were built and taken out again. `lan` still misses its p99 of 8 ms without IFMA by a factor of three.
What stayed is two small savings, at the end of this page.

The runs are on virtual machines with 32 threads of an AMD EPYC **without IFMA**. None with IFMA was to be had, so nothing here bears on the targets with it. Each run lasts 6 s, with a seed from the clock, and none had a violation.
Waits are p50 / p99 in ms, and s/M is processor seconds for a million. The trials' commits have `scripts/loop-trial`, and a switch that forces AVX2.

## The problem

On `lan` the leader's loop was 97% busy, and [the slowest waits](baseline-of-0.5.0.md) were in stages that run on a loop. We took that for a loop with too much work.

## The roofline

A gateway in `lan` sees 40,000 transactions and 1,300 fragments a second. These are thousandths of a core for the mean gateway's loop, sampled with `d7e13976`.

| | Measured | What it needs (computed) |
| --- | --: | --: |
| Users' signatures | 147 | 0, since any thread can check them |
| Gateways' signatures: about six checks and one signing for a fragment | 100 | 85 |
| Sending, receiving, encrypting | 84 | 84 |
| Waking others, and sleeping | 54 | 0 |
| Clients' streams | 23 | 0 |
| The duplicate table; page faults | 10; 3 | 3; 0 |
| The rest, where no function has over 15 | 231 | about 40, at 1 µs a transaction |
| **Total** | **652** | **about 210** |

The lanes take another 510. No function of the protocol has more than 7, so we left the leader's message to itself and its second poll alone.

## What a slow step does

We noted each reading and turn of over 1 ms, with the thread's own counters, for 5 s on all eight gateways.

| | Steps | Wall, ms | On a core, ms | Preempted | Page faults |
| --- | --: | --: | --: | --: | --: |
| On disk, 1.5% stolen | 1,792 | 2,963 | 1,281 | 14,555 | 5,884 |
| In memory, 1.2% stolen | 1,845 | 3,066 | 1,217 | 15,099 | 5,110 |
| With the clients' thread and every check in a lane, 0.1% stolen | 1,593 | 2,741 | 978 | 14,805 | 8,224 |

**A slow step waits for a core for three fifths of its time, and is preempted eight times, while about 20 of 32 are idle.** That fits the spells that [earlier work](signatures-without-ifma.md) could not explain. Taking the work off the loop did not change it.
These machines' kernel starts with `sched_vcpu_pack=15`, which by its name gathers threads on few cores. We did not change it, so that cause is a suspicion. Faults were 2% of the samples in slow steps.

## What was built

`009f7a9f`, `c8f04292` and `de04edd1` have it, and `fedd66ef` removes it.

- **A thread for clients** read their streams, checked their signatures and wrote long answers. It took the loop's turn if that slept, and the loop wrote short answers in its place, so a quiet node had no further wake-up.
- **The loop checked users' signatures for 100 µs at most**, in place of a whole rest. A compact fragment with no transactions in it went with the votes.
- **Polling.** Between nearby gateways, above 2 MB/s, the loop, that thread and one checker stayed awake. They stopped when the machine had too few idle cores, or when they lost theirs for over 150 ms a second.

## Results for `lan`

The share that the host stole is in brackets. It explains more than any variant does.

| Build | Variant | Runs | s/M |
| --- | --- | --- | --- |
| `d7e13976` | As it was | 6.9 / 24.6 (1.5), 21.8 / 74 (27) | 290, 243 |
| | The clients' thread | 6.1 / 24.6 (1.0), 6.3 / 20.2 (0.5) | 311, 319 |
| | and every check in a lane | 6.1 / 18.0 (0.1) | 319 |
| | and periods of 0.3 and 0.4 ms | 6.0 / 30.5 (0.8) | 362 |
| | In memory: as it was | 5.2 / 18.4 (1.2) | 265 |
| | In memory: the clients' thread, huge pages | 4.7 / 20.2 (0.0) | 279 |
| | In memory: that thread, every check in a lane, and **only the loop polls**, with no pause and no guard | **2.9 / 9.1** (0.0) | 390 |
| `265a20ab` | The new threads; and all three polling, with no guard against lost cores | 20.3 / 84 (29); 37.2 / 84 (33) | 261; 358 |
| `d1ad1ec6` | The old threads, by a switch | 11.6 / 25.5 (13), 8.7 / 24.1 (7), 12.5 / 24.9 (14) | 307, 319, 304 |
| | The new threads | 15.9 / 31.4 (22), 12.9 / 30.0 (18), 16.3 / 34.8 (22) | 317, 332, 318 |
| | and all three poll | 15.8 / 35.3 (19), **5.4 / 19.1 (0.1)**, 13.8 / 32.5 (16) | 442, 499, 457 |
| | the same with hardly a guard | 6.1 / 17.7 (2.2) | 536 |
| | the same with periods of 0.25 and 0.4 ms | 12.6 / 41.2 (14) | 451 |
| | Only the loop polls | 8.8 / 28.2 (14) | 393 |

Eight more runs of `265a20ab` had 30 to 44% stolen and medians of 24 to 97 ms, and tell the variants apart no further.

In all three rounds of `d1ad1ec6`, more was stolen from the new threads than from the old. We suppose that each further wake-up of an idle core is a further wait for the host.

## Results at high rates

One run each, in memory, with `d1ad1ec6`. The first row is overloaded either way.

| | Old threads | New threads |
| --- | --- | --- |
| `peak` | 752 / 6,357 (9.5), 642 s/M | 5,571 / 18,067 unsaved (5.5), 741 s/M |
| Eight gateways at 150,000 a second | 34.8 / 155 (7.8), 149 s/M | 302 / 2,982 (14.5), 150 s/M |

With under 3% stolen, the new threads of `265a20ab` had 20.8 / 180 at that rate, and 26.4 / 292 with both periods at 1.5 ms. So periods that grow with the load were not built.
That rate takes 23 of the 32 threads, and nine are users' signatures. Without IFMA, 200,000 a second need cheaper or fewer checks, and not a lighter loop.

## Why it was taken out

The threads tied on a quiet host, for 7 to 10% more processor time, and lost every pair on a busy one. Rented machines are [often busy](where-the-time-goes.md). Three polling threads took 60% more, and on a quiet host left the p99 near 19.

## Wrong guesses

- That a full loop made the tail. A loop that never has to wait for work is always "busy".
- That one good run with one polling thread would carry over to three. We merged that before the run that refuted it.
- That page faults made the spells. Huge pages removed them and gained nothing: 31 faults took 189 ms.

## Signatures: computed, and not built

A user's signature costs about 8 µs in large batches here and 14 in `lan`, against 5.4 to 8.5 on an idle core. A table of 16,384 senders' decompressed keys would hit about 57% of the lab's skewed senders.
But a batch merges its repeated senders already, so it saves 7 to 9% of a check before its own cache misses: about 3% of a node's time, for 3 MB and more unaudited code.
Sending each point's x still promises 38%, and is the only large saving that we know.

## What stayed

Both are in `fad4455e`, and were timed alone on an AMD EPYC with IFMA, three times each. Neither was timed in a whole run.

| | Before | After |
| --- | --- | --- |
| Beginning a slot's duplicate table, at 40,000 a second | 0.7 to 0.8 ms | 6 to 8 µs |
| The same at 300,000 | 5.2 to 6.3 ms | 11 to 18 µs |
| Counting a submission that waits for the window, among 20,000 | 284 to 348 ns | 112 to 201 ns |

All gateways cleared their tables at the same moment. The cells are now cleared as ids come, so that work is spread and not saved. The same commit fetched admission's cells ahead, which gained nothing (66 to 76 ns against 60 to 70) and is out again.

## What stands in the way

1. Threads wait for a core beside idle ones. Run `lan` on a stock kernel, in turn with etcd, before changing the loop again.
2. Polling by the loop alone has the best run, and the best median under theft. It needs three pairs on a quiet host, with the old threads too: `noc,nol` and `oneloop` in `d1ad1ec6`.
3. A receipt can still wait behind users' signatures, for as long as one rest of the loop.
