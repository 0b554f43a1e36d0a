# The leader's link

## The problem

On separate machines the defaults had a p99 of 81 ms at peak and 7,881 at 20% loss, and a second killed leader overloaded the cluster.
Sending every piece [around the leader](bodies.md) helped there, and doubled the p99 on one machine.

## Set-up

64 gateways on four-core virtual machines of their own (IFMA), with 3 replicas and 8 followers on five more. The four sites have the round
trips of `peak`, 2 ms inside each, and no jitter. Loss is the lab's. Unless said, the rate is 40,000 and datagrams have 1,200 bytes. Traffic
goes through tunnels on the machines' own cores. Each host's packets, drops and CPU were sampled every 50 ms, and the lab was patched to write
out every wait. Figures are p50 / p99 in ms.

Each run draws another schedule, the machines differ, and some lost a quarter of their CPU to their hosts. **One setting gave a p99 of 52 and
of 99 in two runs**, so only large differences mean anything, and packet counts were trusted more than waits.

## Why a takeover overloaded it

With the old default, two kills in 12 s gave 30 / 229. The lasting overload did not recur on these machines, but its loop showed:

1. What gateways sent again was never copied, so the new leader sent the whole backlog seven times, behind seven copies of a 512 KiB tail.
2. Its link's queue dropped up to 5,400 packets in 100 ms, and 70,000 were dropped in all.
3. The transport took that for bursty loss, and added redundancy: 362 MB on a network with no loss of its own.
4. So the leader sent 1 to 2.3 Gbit/s for the rest of its slot, against the usual 0.6, and dropped more.

With the backlog copied and a tail of 64 KiB, the same kills gave 1,164 drops and 24 MB of redundancy, and waits were normal within 200 ms of
the gap's end. The transport still cannot tell its own link's drops from loss. The bursts that cause them were removed instead.

## How to choose the bypass

| Option | Why, or why not |
| --- | --- |
| The leader asks for copies when its round trips grow | A short processor lengthens them too, so on one machine it would add messages when they are dearest. It also acts after the damage. |
| By the bytes that the leader would send | `peak` has the same bytes in both places |
| By measured loss | Misses the calm case and the takeover |
| **By whether the leader and its witnesses have one host in their addresses** | Chosen (`efe9508`). It is right from a slot's first piece, keeps no state, and gives a lying leader no say. |

The first three were rejected by reasoning, and not built. The choice is wrong for containers that share a machine under different
addresses, where `gateway.direct_bytes` should be set to 4096. It also means that live tests on one machine do not take the path of production,
while the simulator takes only that one.

## What else was tried

These were switches in a build that was not committed. The p99s are at 20% loss unless said.

| Change | Measured | Kept |
| --- | --- | --- |
| Copy everything | Calm: 30 / 44 and 28 / 45. Under loss 98, with each witness taking in 75,000 packets a second | |
| Copy from 400 bytes | 18% of transactions go through the leader, and a witness takes in 50,000. Median of 12 runs 62, against 75 in 7 with everything copied, other settings varying | Yes |
| Flush every sixth of a trip, not every eighth | The busiest host has about 105,000 packets a second, not 114,000, at which one run had 149 | Between machines |
| Witnesses pass on the last 120 ms | The busiest 100 ms has 114,000 packets a second against 178,000. Near a handoff 67 against 132, the latter from 27 of the 69 hosts | Yes |
| Post batches a slot later | Two bursts of 8 MB leave the leader's link. The slot's second to fourth 100 ms: 44 to 46 against 61 to 65 | Yes (`11481ef`) |
| Space the relay's shards by 1 ms | No loss, 60,000 to 130,000 tx/s: 14 MB of redundancy. Without it, drops began at 80,000. It adds about 10 ms to followers' lag | Off loopback (`790df52`) |
| All witnesses share the answers; up to 256 references; an empty opening before a backlog | Not measured alone | Yes |
| No copies to the next witnesses before the closing | Near a handoff 59 to 124, against 63 to 81 with copies for 30 ms | Copies for 15 ms |
| A lane that gathers copies for 1 ms and checks them together | A witness's receiving and checking took 0.63 of a core against 0.67 | No |
| Reports after 50 ms, not 25 | It looked good in waits, but saved 1% of the packets, and a lost last message took 75 ms | No |
| Redundancy for 1 in 1,000, not 3,000 | 4% fewer packets at the busiest host, and more witnesses lacking a piece | No |
| Fewer, larger fragments | 75 and 79 | No |

## Results

Default settings at `efe9508`. No run had a violation.

| Trouble | Seconds | p50 / p99 | Target of 50 |
| --- | --: | --- | --- |
| None | 20, 20 | 29 / 62, 29 / 45 | One run of two. In the other, the second busiest gateway lost 25% of its CPU. |
| A leader killed 1.9 s into its slot | 40 | 29 / 49.7; gap 62 | Met, barely |
| Two leaders killed | 12 | 29 / 126; gap 107 | Missed: two gaps are over 1% of so short a run |
| 20% loss | 20, 12 | 32 / 75, 33 / 65 | **Missed** |
| 20% loss, two leaders killed | 12 | 35 / 168; gap 106 | Missed |
| 20% loss, 16,000-byte datagrams | 10 | 35 / 96 | |

| Datagram | tx/s | p99 |
| --: | --- | --- |
| 1,200 | 60,000 for 10 s | 64 |
| 1,200 | 80,000; 100,000; 130,000, for 2 s each | 57; 82; 101 |
| 59,000 | 70,000 for 8 s | 54 |
| 59,000 | 100,000; 140,000; 180,000; 240,000, for 2 s each | 84; 139; 123; 304, with all saved |
| 59,000 | 240,000 from the start, then 300,000 and 400,000 | Refusals from the start, and overloaded at 400,000 |

On one machine, runs of 6 s before and after had these p99s. Other changes landed between the two builds.

| | `peak` | `lossy` | `lan` | `capacity` |
| --- | --- | --- | --- | --- |
| Before | 36, 39 | 30.0 | 5.1, 4.4 | 40, 30 |
| After | 36, 38 | 29.6 | 6.2, 4.6 | 349, 35, 21 |

The 349 was the last of six runs in a row, and is not explained.

## The bottleneck now

**Under loss it is packets, not bytes.** A gateway on duty handles 105,000 to 115,000 a second against 46,000 without loss, mostly six
copies of each small piece, and its machine is 70% busy. The tunnel's two processes take a whole core of that, besides their share of the kernel's time,
and the gateway 0.9. A slot with a slow leader then has a p99 of 60 to 120, and one with a fast leader 40 to 50. Handoffs have 30 to 70% of the late
transactions, since a gateway sends to two groups at once.

**At higher rates it is the relay.** The busiest hosts are then those that pass a shard to fifteen others: 800 Mbit/s at 100,000 tx/s.

## Outlines of other slots

A full queue of outlines dropped the one with the highest slot, so a past leader could evict the running one's until the next tick. An
outline could also name, and so use up, pieces of another slot. Both only cost time, and both are closed in `efe9508`.
