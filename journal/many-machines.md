# What separate machines showed

Nothing saved was lost in any run that was checked. The full `fleet` has run twice on 997 machines with no violation, and met its
target for proofs. It missed those for waits and lag, and separate machines found faults that one machine had hidden.
[The third round](#the-third-round-on-997-machines) has those runs. In [the fourth](#the-fourth-round-on-127-machines), 20 gateways and
620 followers on quieter machines met all three targets, in one run.

## Set-up

Virtual machines with AMD EPYC cores (AVX-512 IFMA), 4 GiB a core, 4 MiB socket buffers and a round trip of about 2 ms.
1,000 could not be had: 146 could, of which 63 had four cores, one eight, 8 two and 74 one. Their traffic goes through a
tunnel that uses their own cores, about 70% of one on a leader, and they differ in speed, so each slot's figures depend
on who leads. The MTU was 60,000 throughout. Each figure is from one run with seed 1, and each run has another schedule.

Loss was always the lab's, so the ledger's TCP had none. Delay was the lab's too, on top of the real 2 ms, except where
a table says "network": there the machines' network had the round trips of `peak`.

## Power cuts

Commit a9496f2: 12 gateways on 12 machines, with 3 replicas and 2 followers among them. The [audit](audit.md) sent 3,750
transactions a second for 175 s from a machine that was not cut. A cut kills all processes and drops unsynced writes: a
file that was never synced lost 200 to 1,270 lines on each machine each time. Nodes were restarted about 1 s later.

The chain's name was chosen so that one slot in twelve had exactly the eight machines of one group as leader and
witnesses, and cuts were timed into that slot.

| Fault | Saving resumed after, s |
| --- | --: |
| Leader and seven witnesses, in mid-slot | 3.1 |
| The same, at the end of the slot | 3.5 |
| All machines | 3.8 |
| Split in halves for 3 s, then one way for 5 s | longest gap 1.8 |
| Leader and witnesses, disks at 300 operations a second | 4.8 |
| All machines, the same disks | 3.9 |

All 636,121 saved promises held, nobody was slashed, and no check failed. 2,616 promises that were only signed lost.
In a first attempt the script failed to restart the nodes after three cuts. The audit reported those three silences, and
its 435,174 saved promises held.

## 64 gateways, one to a machine

`peak` for 20 to 26 s. Cells are p50 / p99 in ms. In a ramp, a rate has 4 to 12 s and the cell has its worst seconds.

| Rate, faults | Datagram | Delay | Before (3b7c4d1) | After |
| --- | --: | --- | --- | --- |
| 15,000, ramp | 1,200 | lab | 29 / 38 | |
| 25,000, ramp | 1,200 | lab, then network | 41 / 85 | 28 / 38 |
| 40,000 | 1,200 | lab, then network | collapse: 6,291 / endless, 71% saved | ramp: p99 41 to 99, and 494 around a needless takeover |
| 40,000 | 16,000 | lab | 43 / 81 | |
| 40,000 | 16,000 | network | 36 / 91 | 30 / 50.4 |
| 40,000, two leaders killed | 59,000 | network | 32 / 120, gap 136 | |
| 20% loss, ramp | 16,000 | network | 10,000: 26 / 40; 20,000: 34 / 63; 40,000: 52 / 93 | |
| 40,000, 20% loss, two leaders killed | 16,000 | network | | 40 / 441, gap 336; p99 54 to 102 in calm seconds |
| 20% loss, ramp, only 49 gateways up | 1,200 | network | | 15,000: 31 / 41; 22,000: 34 / 51; 30,000: 48 / 111 |
| Ramp | 59,000 | network | | 60,000: 35 / 56; 80,000: 37 / 67; 110,000: 69 / 183; 150,000: 466 / 5,784 |

"After" is eb21baa with the two changes below. No run broke a promise. The lab did report `readers_disagree` once, since
a node's limit for one client refused it the log (fixed in 0203e8e), and `host_missing` where 15 hosts missed the start.
A leader was never killed with 1,200-byte datagrams.

**The bottleneck is the leader's machine.** At 40,000 it sent 1 Gbit/s and received 20,000 packets a second, at 75 to 87%
of four cores. With 1,200 bytes it sent 150,000 packets a second and more, and the tunnel dropped them. Of its twelve
copies of the stream, seven went to witnesses and five to the relay. Two changes were measured together:

- **The leader sends each shard once** (fe25916), and a gateway passes it to the groups. Followers' lag p99 rose from 91
  to 116 ms. Done for all bundles, it failed the relay's test with 25 of 64 gateways dead (p99 110 ms, 0.15% missed),
  since a path has one more gateway on it. So only bundles over 64 KiB take it, and they are the weaker for it.
- **Gateways forward less often** (23ac106): every eighth of a trip, not every twentieth.

The seven copies remain, doubled under loss. Bodies would have to bypass the leader to go much beyond 80,000.

## The fleet, cut down

`fleet` for 120 s with 16,000-byte datagrams, 20% loss and its three faults. Runs 3 to 9 had claim windows of 2 blocks.
Runs 2 to 7 had each gateway on its own machine, and followers on the one- and two-core ones. "Window" is what a gateway
may forward beyond what the leader has taken.

| Run | Followers | Rate | Code | Saved p50 / p99, ms | Lag p50 / p99, ms | Proof, ms | Verdict |
| --: | --: | --: | --- | --- | --- | --: | --- |
| 1 | 200 | 40,000 | 86a20fb with the two changes; two gateways to a machine | 30% in time | 480 / 4,637 | | `saving_not_resumed`; the lie never fired |
| 2 | 160 | 40,000 | 0203e8e | | | | nothing saved for 84 s; stopped, not checked |
| 3 | 160 | 40,000 | b1fde1a, window 128 KiB | 65 / 4,342 | 10,519 / 14,680 | 1,470 | no violation |
| 4 | 160 | 40,000 | as 3, 768 KiB unsaved, `relay_fanout` 1 | 53 / 190 | 138 / 13,435 | 804 | no violation |
| 5 | 160 | 40,000 | b1fde1a, window 256 KiB, `relay_fanout` 1 | | | | nothing saved for over 90 s; stopped, not checked |
| 6 | 160 | 40,000 | dfa76ed with 7da48ac | 90 / 6,275 | 5,767 / 14,483 | | one part lost |
| 7 | 80 | 40,000 | as 6, `relay_fanout` 1 | 52 / 2,408 | 93 / 1,507 | 110 | no violation |
| 8 | 2,000 | 3,000 | dfa76ed; four gateways to a machine, seven followers to a core | 1,880 / endless | 5,095 / 19,595 | 9,181 | `proof_late`, `saving_not_resumed` |
| 9 | 1,000 | 3,000 | as 7; two gateways to a machine, about five followers to a core | 29 / 39 | 119 / 263 | 1,253 | one part lost |

The busiest gateway host's part of runs 6 and 9 was not collected before the machines were released, so the lab reports
`host_missing`. The figures lack its 15% and 22% of the traffic, and its check of every signature. In run 6 that host had
the liar, so the lab also takes the slashing for that of an honest gateway; the lie was played. The other 145 parts of
each run show no violation.

**A flood at each takeover.** With 2 MiB windows, 64 full queues sent each new leader 128 MB, doubled by coding. It
received 2 Gbit/s and dropped thousands of datagrams. Since dfa76ed the windows start at 8 MiB for all gateways together.

**A tail that never arrived.** The flood looked like the whole cause after run 3, and run 5 showed that it was not. Five
witnesses were each serving up to 1.9 Gbit/s without end, while every candidate waited for fragments. An answer held the
oldest MiB of the unsaved tail, and the one point to resume from was used up by the search for a longer log. So a tail of
several MiB was never complete, and no takeover could succeed. Since 7da48ac an unsaved branch is served from the top
down, which needs no such point. A unit test fails without that. Runs 6 and 7 recovered from every takeover.

## What was still wrong then

- A leader near its link's limit is taken for dead, and the backlog then overloads its successors for 5 to 35 s. Run 4
  suggests the cure, a smaller limit on unsaved bytes. The limit of 6 MiB was kept, because a fixed 768 KiB would cap the
  rate at about 180,000 with a 20 ms save (by arithmetic). It should follow the leader's link.
- Leaders and witnesses feed followers too, 3.75 times the stream by default. Use `relay_fanout` 1 among many gateways.
- A follower that falls behind fetches from peers and from the ledger on top of the relay. Two followers filled half of
  a one-core machine while they kept up, and all of it from then on, 10 s behind. The ledger's replicas then sent up to
  4 Gbit/s each. In run 8 the p99 was about 50 ms for 45 s, until the crowded gateways' machines were saturated as well.

## The second round, on 549 machines

Commit 92274c2, after a leader that is slow but alive was given time, bodies could bypass it, gateways fed fewer
followers, and [fetching no longer fed itself](follower-cost.md). The round had 20 minutes, so each
figure is from one short run, and nothing that they showed has been fixed.

Gateways and replicas each had four cores (IFMA), and 480 machines had one. The four sites' delay was the network's, the
loss the lab's, and the MTU 60,000. Hosts stole up to 40% of a gateway's CPU in its worst seconds. The runs of the first
table were made while the other machines were being added, which may have disturbed them.

### 64 gateways, one to a machine

40,000 transactions a second for 10 s (14 with kills), in 1,200-byte datagrams. No run had a violation.

| Faults | `direct_bytes` | p50 / p99, ms | Busiest host, Mbit/s out | Cores a gateway |
| --- | --- | --- | --: | --: |
| None | never | 39.6 / 71.9 | 774 | 0.30 |
| None | 4,096, the default | 37.9 / 81.4 | 732 | 0.30 |
| None | 0, always | 34.8 / 57.9 | 405 | 0.37 |
| 20% loss | 4,096 | 606 / 7,881; overloaded from second 4, 21 refused | 1,390 | 0.33 |
| 20% loss | 0 | 45.2 / 148 | 531 | 0.41 |
| Two leaders killed | 4,096 | 40.7 / 8,946; gap 232; overloaded after the second kill, 1,493 refused | 1,304 | 0.29 |

Every row misses 50 ms. The default hardly differs from never bypassing, since few of 64 gateways gather 4 KiB between two
flushes. Always bypassing halves the busiest link, and under loss it was the difference between slow and overloaded.
[The leader's link](links.md) has the default that followed, and the cause of the overload after kills.

With 59,000-byte datagrams, and 3 or 4 s at each rate, the p99 of the worst second was:

| `direct_bytes` | 40,000 | 70,000 | 100,000 | 140,000 | 200,000 |
| --- | --: | --: | --: | --: | --: |
| 4,096 | 43 | 66 | 71 | 121 | 5,587 |
| never | 54 | 149 | 57 | 9,503 | 8,487 |

### The fleet

Both runs had 64 gateways, 5 replicas, 16,000-byte datagrams, 20% loss, the three faults and shorter claim windows.

| | 2,000 followers at 5,000 tx/s | 960 followers at 40,000 tx/s |
| --- | --- | --- |
| Set-up | 36 s, default settings, four or five followers to a core | 120 s, `direct_bytes` 0, two followers to a core |
| Verdict | **No violation**, with all 549 parts | **Overloaded from the first seconds, and not checked**: the gateways' hosts were stopped before they had finished |
| Saved | p50 28.0, p99 89.1; gap 174. Of the 31 seconds away from the leaders' faults, 27 had a p99 of 34 to 44 and the rest up to 60 | Waits of about 10 s at the busiest gateway. Settlement ended 83 s after the traffic |
| Lag | p50 79, p99 1,790. Under 200 in calm seconds, also with 400 followers dead | Not measured; some followers never caught up |
| Proof | At every running node in 175 ms | Not measured |
| Followers' machines | 38% busy | 100% busy, a quarter of it stolen; followers grew to 672 MB |

The first is the case that broke `proof_late` and `saving_not_resumed` in run 8. Its lag tail is mostly the 400 restarted
followers, half of which took about 2 s to catch up, and a few at least 8 s.

In the second, one core did not carry two followers and their tunnel at this rate. Why the gateways were overloaded too is
not known. The median gateway sent 331 Mbit/s, against 145 under the same loss with 8 followers and small datagrams. So
feeding and serving followers is the suspect, and "followers never slow the voting path" is **not shown** at peak.

### Not shown

- 1,000 machines: adding the rest would have taken longer than the time that was left.
- 2,000 followers at 40,000 tx/s, or any rate between 5,000 and that.
- A rehearsal. One on 101 machines failed, because its script started it while the run before still held the ports.

## The third round, on 997 machines

The set-up was as in the second: four cores for each gateway and replica, the network's delay with 2 ms of jitter, the lab's 20% loss,
16,000-byte datagrams and 40,000 transactions a second. The scenario was otherwise `fleet` as it stands, with seed 1 and 12 s blocks.
[The ceiling on what followers cost a gateway](follower-cost.md#a-ceiling-for-gateways) was in place. Times are in ms.

### Rehearsals on 141 machines

The code was b041be6 with the two commits that end at a39fcee, and `direct_bytes` was 0.

| Followers | Saved p50 / p99 | Median second's p99 | Lag p50 / p99 | Proof | Gateway, Mbit/s | Verdict |
| --- | --- | --: | --- | --: | --: | --- |
| 160, about two to a core | 44 / 1,503 | | 9,470 / 37,880 | | 270 | None: 48 gateways' parts were deleted before they were collected, and the figures lack them |
| None; 24 s, no faults | 36 / 91 | 82 | | | 213 | None: the next run was started before one host had finished |
| 96: one on one core, or three on two | 42 / 173 | 93 | 54 / 557 | 90 | 248 | **No violation**, with all 141 parts |

A fourth was abandoned, since three hosts had been given another start time.

In the first, the followers' machines were saturated for most of the run, and the gateways went on saving: their p99 was mostly 50 to 150,
after an overload in the first 3 s. That is the case that overloaded them for good in the second round. Followers stayed under 380 MB.
A follower's process took a tenth of a core, and its tunnel about twice that.

Followers are still not free. The last two rows differ by 6 ms at the median, though each is one run with its own schedule.

### The fleet

Commit 7dd8592 with default settings: 64 gateways, 5 replicas and 2,000 followers, of which 392 had a one-core machine each and the rest were
three to two cores. Both runs had all 997 parts and 4,801,311 transactions.

| | First run | Second run | Target |
| --- | --- | --- | --- |
| Violations | **0** | **0** | 0 |
| Proof at every running node | 66 | 60 | 2,000: met |
| Saved p50 / p99 | 64 / 6,832 | 59 / 1,864 | |
| A second's p99: median, best | 130, 66 | 121, 69 | 50: **missed** in every second |
| Seconds with a p99 over 1,000 | 29 | 16 | |
| Refused in the end | 25,873 | 2,511 | |
| Takeovers, of which two were planned | 13 | 11 | |
| Longest gap | 571 | 296 | |
| Lag p50 / p99 | 22,938 / 85,983 | 144 / 11,993 | 250: **missed** |
| Followers without the end of the log | **all 2,000** | 0 | |
| A gateway's mean traffic, Mbit/s | 283 | 248 | |
| Largest follower, MB | 319 | 292 | |

**Waits.** Both runs had spells of overload with needless takeovers: in the first seconds, and from about second 30, in slot 29 both times. The
first run had a third while the followers were dead. Their cause was not traced. Gateways' hosts lost up to 28% of their time to other
guests over a run, and up to 40% in 4 s. With over 256 machines the tunnels also open on demand, which can delay a packet by seconds. So it is
not known how much of the difference from the rehearsal is due to the 2,000 followers. In calm seconds a gateway sent no more than it did with 96.

**Lag.** In the second run the p99 was 186 to 292 in the four calm stretches of 10 s, one of them with 400 followers dead. Half of those 400
had caught up 5.5 s after their restart, and 98% after 8.5 s. The rest of the tail followed the overloads.

**Every follower stopped at one gap.** After the takeovers of second 30 in the first run, the followers got no more than a few slots further, while each gateway served
them all that it may. In the second run they were stuck twice, for about 13 s. This is the explanation from reading the code, and a test
that follows it fails as the fleet did:

- The relay carries only 64 KiB of an adopted tail, which can be 6 MiB long and has no certificates of its own.
- A follower remembered how far it had come for only one request. The gateways declined most requests, and each time it started again.
- A follower that was behind served nobody, and the ledger's paced pages were spread over all 2,000.

In the test 200 followers share one gateway and lack 6 MiB. They had not finished after 15 s, nor with the first cause mended alone. With
followers serving while behind they took 19.7 s, and with the uncertified part passed on too, 9.2 s (f41b343). **That fix has not run on real machines.**
Relaying the whole tail would spare the fetching, at a cost to the new leader's link when it is busiest. It was not built.

### Not shown by these runs

- A p99 of 50 or a lag of 250 on these machines, with any number of followers.
- Two followers to a core since their requests for shards were limited.
- `peak` with 1,200-byte datagrams on 7dd8592. [bodies.md](bodies.md) has it on an earlier commit.

## The fourth round, on 127 machines

Commit 9eac2e1 with default settings, and `fleet` cut to 20 gateways, 3 replicas and 620 followers, of which the third fault killed 124. That keeps
31 followers to a gateway, and 20 is the least at which gateways feed one stripe each, as 64 do. Every machine had four cores (IFMA), and a gateway, a replica,
or up to six followers. Traffic, delay, loss and datagrams were as in the third round. Each host recorded its CPU, disk, traffic and its nodes' metrics, and
gateways' hosts also timed round trips among themselves. Times are in ms.

### The fleet, at a third of its size

One run of 120 s, with all 127 parts.

| | Measured | Target |
| --- | --- | --- |
| Violations | **0**, and all 4,801,311 transactions saved and settled | 0 |
| Saved p50 / p99, faults included | 24.8 / 34.2 | 50: met |
| Seconds with a p99 over 50 | 4: three at the leaders' faults (78 to 169), and 56 in second 26 | |
| Takeovers; longest gap | The two that were planned; 74 | |
| Lag p50 / p99 / p99.9 | 73.5 / 224 / 3,473 | 250: met |
| Proof at every running node | 32 | 2,000: met |
| Followers without the end of the log | 0 | |
| Mean traffic of a gateway; of a follower | 315 Mbit/s; 131 | |
| Median machine busy, with a gateway; with followers | 28%; 23% | |
| Most time lost to other guests in 4 s | 0.5% | |

The lag's p99 has little margin. Its tail is the restarted followers, which took up to 4.8 s to catch up, and 1.3 s for some after the killed leader.

**This does not show that 64 gateways and 2,000 followers meet the targets.** These machines were far quieter than the third round's, which
lost up to 40%, and too few for tunnels to open on demand. The code was newer too.

### Slot 29

Nothing happened there, in this run or the next: the p99 of seconds 28 to 36 was at most 33, and the gateways' traffic was level. The seed, the rate and the
slots' times were those of the third round. So whatever follows from time or from the log's length alone is not enough to cause that overload.

| Suspect | Finding |
| --- | --- |
| The table of ids | There is one for each slot of expiry, sized as the one before. The first is dropped after slot 39 |
| A new segment of the journal | One begins every 2 to 4 s, at a random size on each node |
| An epoch | The first ends at slot 182 |
| The ledger's block of second 34 | No follower read the log from the ledger then |
| Writing back the page cache | Gateways' hosts had under 1 MB of dirty pages |
| The load generator | It sent at most 7.4 ms late |

**What set off the third round's overloads is still not known.** Left are the hosts' other guests, something that needs more nodes, and the tunnels, which among
over 256 machines close after 30 idle seconds. That would fit both the first seconds and second 30, but was not tested.

### An adopted tail

A second run of 40 s made takeovers adopt tails. Four witnesses were paused for 1 s. Later all seven had slow disks for 1 s, and their leader was killed meanwhile.
These are the two *stalls* below. **The busiest gateway's part was not collected** before the machines were released, so the lab reports `host_missing`, and the figures lack 22% of the traffic and
the check of every signature. The other 126 parts show no violation.

Saved p50 / p99 was 24.9 / 848, with three takeovers and no refusal in the end. Waits were normal 2 s after each stall began. Both times all 620 followers fell behind, and nearly all had
caught up within 3.5 and 5 s. The longest lag was 4.5 s, and none read the ledger or stayed stuck. So the case of f41b343 has now passed on real machines. The tails' sizes
were not recorded, and there was no run without that fix.

### A full queue kept itself full

The rehearsal collapsed. It had eight gateways on two machines, at only 10,000 transactions a second, and the path between the two carried about 400 Mbit/s. After the
lie, each machine sent up to 4.6 Gbit/s into that path. There were 12 takeovers, and 26% of the transactions were not saved in time. No promise was broken.

It is the loop of [the leader's link](links.md#why-a-takeover-overloaded-it), of which only the triggers had been removed. A backlog fills a queue, the drops pass for bursty loss, redundancy grows, and a
4 MiB window is repaired each round trip. Redundancy stopped only at 150 ms of queueing, and this queue held about 80. In virtual time, one backlog congested a
clean line for the rest of the test, though the stream needed 42% of it. [The rules now](../docs/internals/network.md#full-queues) do not count losses at a queue, and shrink the window.

The variants were switches in a build of f7b74b2 that was not committed. Each row is one run of 32 s with the two stalls: 20 gateways, 6 followers, 40,000 a second, and
each machine capped at 700 Mbit/s, of which the busiest gateway needs about 440 when calm. Waits are that gateway's.

| Variant | Waits over 1 s, for s | Longest wait, s | Recovered from | Takeovers | Gateway, Mbit/s | Wire bytes for each of payload | Parts of 24 |
| --- | --: | --: | --- | --: | --: | --: | --: |
| Before | 28 | 24 | neither stall | 10 | 686 | 5.4 | 7 |
| Losses at a queue not counted | 28 | 25 | neither | 7 | 522 | 3.2 | 16 |
| **And the window shrinks** (kept) | 20 | 10 | the first | 4 | 346 | 2.3 | 20 |
| The same | 18 | 10 | both | 3 | 313 | 2.4 | 15 |
| Both, with a queue from 10 ms, not 25 | 16 | 10 | both | 3 | 311 | 2.3 | 24 |
| The same | 28 | 13 | neither | 1 | 351 | 2.3 | 24 |

Hosts had 28 s to finish their checks, so runs with fewer than 24 parts are not fully checked. No part showed a violation.

**The storm is gone, but the overload is not.** On such a line a stall of 1 s still costs 8 s or more of long waits, and some refusals. 25 ms was kept because 10 was no better, and is within
ordinary jitter. Without the cap the change made no difference: in 1,200-byte datagrams p50 / p99 was 29.1 / 979 before and 30.0 / 979 after, and the median second's p99 38.5 and 39.6. In
16,000-byte ones it was 29.4 / 969 after. Those three runs had all parts and no violation.

The rehearsal's set-up was also run 18 times, with no violation. These are the seconds of 40 with a p99 over 1,000:

| Path between the two machines | Before | Losses not counted | Both (kept) | Both, from 10 ms |
| --- | --- | --- | --- | --- |
| As it came | 2, 3 | 2 | 6 | 0, 3 |
| Capped at 500 Mbit/s | 3, 7, 21, 21 | 3, 5, 6, 10 | not run | 2, 4, 11, 16 |

The run before the change resembles the third round's spells, with needless takeovers and waits of many seconds, and a gateway's mean traffic was higher in that round's worse run.
So this loop may be what prolonged them. That is an inference.

### Not shown in the fourth round

- The full `fleet`, or any run with many followers, after the change to the transport.
- The change exactly as committed. Unlike the measured build, it repairs small messages beyond the window too.
- Recovery on a line whose queue holds under 25 ms. In virtual time, one of 20 ms still stayed congested.
