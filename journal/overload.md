# Why the first version collapsed, and what stopped it

## The problem

The first runs of `peak` on real processes did not slow down when the processor ran short. They stopped: 0 of 480,230
transactions saved, and no recovery 10 s after the load had ended. The simulator had shown nothing of this, since it charges
nothing for work. Every cause turned out to be a mechanism for reliability that answered *lateness* as if it were *loss*.

## The loops, in the order in which they were found

All on one 32-core machine, 64 gateways at 40,000 tx/s unless said. Other work shared the machine, so the figures show
direction only. The stream is 64 Mbit/s, and a healthy gateway sends about 115 Mbit/s on average.

| Loop | How it showed | Fix | Commit |
| --- | --- | --- | --- |
| A gateway sent its whole window again when the leader had taken nothing for a while. The leader checked every copy. | A fragment took 736 to 797 ms to save | Send an empty probe; the leader names the gaps | `e28397d` |
| A full receive buffer looked like bursty loss, so senders added redundancy, which filled the buffer | 4.2 of 10.2 GB sent were redundancy on a link without loss; 1.3 million kernel drops | Do not count loss while the kernel reports drops. 2.08 bytes for a byte of payload became 1.06. | before `36b67b7` |
| A node that was 100 ms behind fetched what the relay was still delivering | 217 to 241 Mbit/s a gateway | Fetch only when the log stands still, and then only the gap: 114 Mbit/s, and a median of 71 ms for 393 | `bc81a00` |
| One starved gateway spoke to all others every 40 ms | By reading: 100,000 messages a second when all are starved | Speak fast only once a blocking set has given up | `bc81a00` |
| The queue refused only heavy senders, and with 3 million users nearly all are light | `capacity`: answers 17 s old | A congested queue holds what it served in 0.4 s | `9952a2f` |
| Receipts that overtook each other sent each transaction of a fragment to the store for its evidence | `capacity` at 200,000: API threads took 28% of the machine, median 809 ms | Answer the fragment at once, with links to the later receipts: 55 ms | `86a20fb` |
| A witness fetched a fragment that another of its own threads was still checking | 543 Mbit/s a gateway where 330 were due | Wait 60 ms inside a slot: 366 Mbit/s | `3ee299e` |

## Wrong guesses

- **That the signature library had a fixed cost of 200 µs a batch.** It was measured in the test profile. In a release build it is 50.
- **That huge pages would help**, since the id tables miss the TLB. Allowing them left the CPU for a million transactions at
  592 s, against 575 to 615, and took a follower from 100 to 134 MB.
- **That letting relay threads yield would be enough.** It stopped the takeovers, but the starved relay then made the fetching
  worse, until that was fixed too.
- **That 32 cores are 32 cores.** With all of them busy, a batch of 128 signatures takes 1,194 µs against 650 on a quiet one.
  So a cluster that needs 12 quiet cores takes 22 busy ones, and the step between the two is sudden.

## After a takeover

`failover` at 40,000 tx/s still collapsed after all of the above: 45% saved, and a gap of 8.7 s. Separate machines showed why. Every
gateway had a full queue, and 64 windows of 2 MiB drowned each new leader before it had heard its seals. Streams now start with
8 MiB among them all (`dfa76ed`). Arming also overran the slot on a busy machine, and gateways that were only slow were skipped as
dead (`ee8e41f`). With both, the same seed saved everything, with a longest gap of 305 ms.
[many-machines.md](many-machines.md) has two more causes, which one machine never showed.

## Two windows that made the backlog permanent

`peak` at 30,000 tx/s on a busy machine saved 10,000 to 21,000 a second and never recovered, with the processor not even full. Two
limits, each added to cure something on separate machines, both took effect at a delay of 100 ms: the leader kept only 768 KiB
unsaved, and a stream's window stopped growing at 128 KiB. Peak traffic needs 830 KB in flight at that delay, and the busiest gateway
115 KB. So past 100 ms the network could not carry the rate, and the delay could only rise.

The leader's slow window is now 2 MiB, and a stream's is what leaders took from it in the last 250 ms (`28aaeb8`). The next run had a median
of 42 ms for 5,063. A window that shrinks under delay has to be checked against rate times delay.

## After a flood

With those loops gone, `overload` still had a p99 over 50 ms for ten seconds after its flood, and small senders waited up to 10 s.
Ten seconds is how long a client tries. The flood had not ended: each refused transaction came back about once a second, had
its signature checked again, and competed with new ones, three quarters of which come from the same ten senders.

| Option | Why, or why not |
| --- | --- |
| A longer time to retry | It only moves the second wave, and a new kind of refusal would break clients that decode the stream |
| Prefer the later expiry | It has a grain of 2 s, and the sender chooses it |
| A fixed budget for retries | A bulk sender on an idle chain would crawl |
| **Remember what was refused, and give it room that grows only while trips stay as short as usual** | Chosen (`96841cd`). Two Bloom filters of 4 MiB, allocated at the first refusal |

The same commit asks the protocol for room before a signature is checked, for one connection's read at a time, so that forged
transactions in a victim's name cannot use up the victim's share. Large senders get a threshold that moves with the free room, which
shares it evenly however many they are.

The first five runs below are a short form of the scenario: a flood from second 5 to 11, and no fault. The machine was shared, and
other changes landed between runs, among them a faster verifier.

| Run | Small senders saved | p99 in each second after the flood, ms | What it showed |
| --- | --: | --- | --- |
| first version | 97.5% | 602, 829, 762, 1,225, 1,569, 1,151, 413 | |
| busy streams read at once | 98.7% | endless, 3,924, 5,620, 5,194, 4,186, 3,187, 2,187 | Almost nothing new was refused, so it waited elsewhere |
| the same, beside builds | | 627, 301, 358, 301, 791, 500, 281 | Answers lay unread in the *lab's* sockets |
| room for repeats shared by sender (`7eb8725`) | 95.2% | 537, 8,618, 9,011, 2,327, 2,335, 1,368, 924 | The lab stalled for 0.8 s in one pass over its retries |
| the lab retries 512 at a time (`496271f`) | 100% | 124, 71, 57, 108, 138, 44, 59 | |
| `overload` itself, cut to 42 s (`93dd8e3`) | 100%, p99 2 s | 222, 461, 348, 40, 60, 58, 41, 30 | |

So much of what looked like a slow recovery was the lab's own, and **the share that the budget for retries has in the gain was not
measured alone**. Wrong guesses on the way: the Bloom filter's false positives, the TCP window, BBR on loopback, and the lab's list of
answers being moved as it grew. The last three were changed, and the stall stayed.

In the last run the threefold burst had a p99 of 34 with nothing refused, 3% of the flood was refused for good, and the largest gateway took
522 MB. The median is normal at once. The p99 is 348 ms in the first second in which it should be normal, and up to 60 for three more
against 31 before, so **the target of one slot is missed**. The likely cause is that the room for repeats overshoots before the trips show
it. Slowing its growth from a half to an eighth in each trip, between the last two runs, did not help visibly.

## A backlog that reaches its limit

`backlog`, cut to 48 s (`93dd8e3`), pauses the ledger from second 2 to 30. Large senders were refused from second 16, while small ones kept a p99 of 30 to 41 ms
until second 20. Then all were refused. Saving came back for a second when the ledger did, and for good at second 40, presumably with the
next block. The p99 was 45 ms in second 41. There was no violation, and no gateway passed 353 MB.

## Where the recovery really waits

The guess that the room for repeats overshoots was wrong, or a small part. On a quiet machine, `overload` itself at `3e70bfd`, cut to 44 s, refused 1% once and nothing for good. From a
second after the flood its p99 was 32, 58, 31 and 29, against 30 before. That one run is close to the target only because the cluster carried nearly the whole flood.

A flood of 600,000 tx/s for 4 s brings the slow recovery back, and it is confined to the gateway of the largest sender. Several hundred thousand refused transactions return every
second on the one connection that the lab's senders share there. One thread reads, hashes and looks them up, with several cache misses for each, and new transactions
wait behind them in the socket. No limit inside the gateway sees that wait. One run each; the variants were not committed.

| Design | Highest p99 of a half second, 2 to 4 s after the flood | Refused for good |
| --- | --: | --: |
| As it is | 98 | 0.05% |
| Refusals remembered for 10 s, as in all rows but the last | 141 | 0.04% |
| No repeats while the gateway's own queue is slow | 322 | 0% |
| That, and a fixed room of 4,096 | 103 | 2.7% |
| A receive buffer of 512 KiB, and look-ups in batches | 301 | 0.01% |
| That, and at most 128 repeats from one read | 73 | 6.9% |
| The least room, 64, always | 60 | 19% |

None reaches the normal 30, and each gain is paid for in transactions that are never saved, so the design stays. **The bottleneck is one thread's rate of refusals on one connection.**

`backlog` at `3e70bfd`, cut to 48 s, ran on a busy machine, with a p99 of 80 before any refusal. The backlog fell only with the blocks at seconds 30 and 40, since it counts what is not settled.
After the second, new transactions were still refused for 7 s, which the run above did not show. There was no violation. The cause was not found, and the run was not repeated on a quiet machine.
