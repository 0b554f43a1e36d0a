# What do the slowest 1% wait for on one machine?

**For the lab's own clients.** They run in real time, and took half of the core of any loop that met them. With two cores to themselves, the p99 of `lan` without IFMA fell from about 24 ms to 8.4 to 9.0.
That corrects the measurement, and makes no node faster. It also voids the tails of `lan` in [earlier](signatures-without-ifma.md) [entries](the-loop-only-decides.md).

All runs are on virtual machines with 32 threads of an AMD EPYC **without IFMA**, since none with it was to be had. They last 6 s, or 4 s at higher rates, with seeds from the clock. None had a violation.
Waits are p50 / p99 in ms, and s/M is processor seconds for a million. The trials' commits have `scripts/trial`, which names each switch. **Most variants have one run.**

## The roofline

Bare probes have a p99 of 1.2 to 1.7 ms. The two gathering periods add up to 1.25, and three checks of users' signatures in a row about 0.6. So the p99 cannot be much under 3.5.

## Finding it

In nearly every run the slowest waits were at one gateway, in three stages at once: 5 to 10 ms to admit, 3 to 7 to forward, and 7 to 14 to answer. So one loop was slow for a spell.

| Suspect | Variant (`95a2d6c4`, `e274ded4`) | p99 |
| --- | --- | --- |
| | As it was | 17, 28 |
| The disk | Data in memory | 22 |
| Other nodes' threads | Three cores for each node; a core for each loop | 15; 16, 16, and 8 to 39 with the leader inlining all |
| Sleeping | The loop polls; a checker does; both do | 37 with 8% stolen; 26; 30 |
| Short time slices | 3 ms for the loop; 0.1 for the checkers | 23; 24 |
| A thread that takes the loop's turn and loses its core | Checkers take none; no thread does | 37, 24; 18, 25 |
| Too many messages | The leader inlines all; and longer periods; or it collects all receipts | 21, 17, 25; 38; 20 |
| Page faults | Huge pages | 19 |
| | **The urgent threads run in real time** | **9.2, 9.7** |

Our wrong guess was the turn that other threads take, and it cost a whole series. The clue was that a core of its own helped a loop only by chance, while real time always did. So the thief was no node, and outranked ordinary threads.
The lab's two sending threads are `SCHED_FIFO`, so that they send on time. Each wakes every 60 µs and takes over a third of a core. The kernel leaves such a thread where it is unless another of its class is there.
A loop that is too busy to sleep is never placed anew either. That fits the earlier finding that a slow step is preempted eight times.

| Option | Verdict |
| --- | --- |
| Nodes in real time | It needs privileges, and a flood of signatures would then starve the machine. |
| Clients at ordinary priority | Their lateness would count as the nodes' wait. Not built. |
| **A core for each sending thread, which nodes may not use** | Chosen, where nodes are fewer than cores. Real clients are not on a gateway's machine. The load and the checks are unchanged, and the nodes have 30 cores for 32. |

In turn, with the leader inlining all, `e1c274ec` had 5.8 / 31.4 without those cores and 5.5 / 9.0 with them. Fourteen further variants with them had a p99 of 6.9 to 10.0, and none had a spell.
`peak` has more nodes than cores, so it still shares them.

## What was tried after that

All rows but the first inline all. Those from the fourth on also pause the replicas' writes, and most wake fewer checkers.

| `e1c274ec` | Wait | s/M | Kept |
| --- | --- | --: | --- |
| The three busiest gateways copy their batches | 5.4 / 8.4 | 325 | |
| The leader inlines all | 5.5 / 9.0, 5.5 / 9.8 | 307, 300 | Yes |
| Replicas pause 5 ms after each 256 KiB | 5.5 / 8.7 | 303 | No |
| A second checker only for 16 KiB | 5.5 / 8.8 | 309 | For high rates |
| Checkers take no turn; no thread does | 5.3 / 8.6; 5.4 / 8.8 | 308; 308 | No |
| Rests of 200 µs | 5.5 / 8.9 | 291 | No |
| And a cut each ms, with checks on the loop | 5.6 / 9.9 | 259 | No |
| Both copies of a sync in flight at once, with more zeros ahead | 5.2 / 8.8 | 302 | No |
| No zeros ahead | 5.7 / 9.2 | 308 | No |
| One checker polls | 4.7 / 7.8 | 401 | No: a third more work, which a crowded machine lacks |
| Three cores for each node | 4.6 / 6.9 | 305 | No: only the lab could arrange it |
| Data in memory, under a tracer | 3.7 / 7.6 | 298 | |

**The 17% more processor time** since `cfc83538` was in part the even shares of inlining, by which three gateways sent each batch eight times. That is 6 to 7%. Witnesses that [answer their own users](the-way-back.md) are 3 to 5. The rest is within the spread between hosts.

## High rates

Eight gateways, with data in memory. Each copied a batch every 0.5 ms, and a witness woke another checker for every ten signatures that waited.

| 175,000 a second (`e1c274ec`) | Wait | s/M |
| --- | --- | --: |
| A stated line of 10 Gbit/s, on which the leader inlines most | 133 / 655 | 127 |
| And a further checker only for 32 KiB | 21 / 71 | 120 |
| And batches every 1.5 ms | 34 / 84 | 112 |
| The same with no line stated | **12 / 27** | 129 |

So a further thread now joins for half a batch. And no period is shorter than the time that one core takes to check a millisecond of the log, up to 2 ms. That follows the processor and the load, and no wait enters into it, so it cannot feed on itself.
The last row had a fixed 1.5 ms, for batches only. **The rule as built also lengthens the leader's cuts, and has not been timed.**

## The build

| | Processor time | Price | Kept |
| --- | --- | --- | --- |
| Profile-guided | 738, 756 and 744 s/M became 685, 644 and 640, at 3,000 a second on four cores with IFMA | Three builds and two runs | For the release archive |
| Fat LTO and one codegen unit | 279 against 283 and 304 in `lan`; 706 against 700 to 728 in `peak` | 523 s to build beside a plain build, which takes 145 alone | No |
| Huge pages | 283 in `lan`, 718 in `peak` | [Long faults](cost-of-the-log.md#memory) | No |

## What stands in the way

**In `lan`, the disk takes 1.6 of the median's 5.4 ms**, against 0.2 in memory. Seven witnesses ask it for 11,300 small writes, 3,000 flushes and 2,000 writes of metadata a second, which keep it over three quarters busy at about 45 µs each.
One request for a sync would need [its two copies](one-sync.md) side by side, which is a new format. Another 0.7 ms is checkers that wait for a core beside idle ones, as the rows with polling and with three cores show.

**In `peak` and `failover`, the disk cannot keep the log's rate.** The nodes' 72 journals need 600 MB/s. These are MB/s, in turn through a run:

| | The first 12 s | After that |
| --- | --- | --- |
| Sixteen bare writers that offer 700, in writes of 512 KiB | 682 to 700 | **457 to 571**, for 20 s |
| `failover` | 687 to 770, with the disk 84 to 91% busy | 338 to 414 for 16 s, with it 97 to 99% busy; then 323 to 901 |

So what changes in mid-run is the virtual disk, which takes a burst and then slows down. We suppose that the [run that was overloaded after 34 s](where-the-time-goes.md#on-one-machine) met the same. Even writing each byte once would not fit.
In `peak` the journals wrote 584 MB/s, in requests of 490 KB on average, the promises 33, the replicas 21 and the indexes 17. That run was overloaded by its processors, which makes witnesses' syncs large, and so spares most copies and zeros.
The promises took 11% of the disk's time, in 560 small syncs and 285 discards a second. Syncing them less often would widen what a power cut loses.

**Without IFMA the processors fill first.** `peak` takes 640 to 730 s/M, or 26 to 29 of the 32 threads. We found nothing more in `sigcheck`: what is left needs [each point's x on the wire](signatures-without-ifma.md#estimated-and-not-built).
