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
