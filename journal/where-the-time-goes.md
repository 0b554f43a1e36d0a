# Where the time goes

## The question

On one machine, 64 gateways share 32 cores and a disk, so that run cannot say whether a wait comes from busy machines, from a few slow ones, or from waiting for messages. This needs a machine for each gateway and replica.
The answer decides what the new saving path must cure first.

## Before the new saving path

`cfc83538` ran on 67 virtual machines of four cores with IFMA: 64 gateways in four cities, and three replicas. There were no followers, which the main job does not need; [their run](followers-streams.md) is a question of its own.
Round trips were 10 to 16 ms between cities, and about 2 within one. Traffic went through a tunnel on the machines' own cores. Each column is one run with the lab's usual client, and none had a violation.

**The limit** is measured. Bare probes take the three legs and one sync that a save needs, on the same machines and with the same loss. Arithmetic agrees for the median: 5 ms to the leader, 12 on to the seventh witness and back to the user's gateway, and 1 for the sync.
The probes' p99 is the hosts' noise. Other guests took 6 to 8% of the median machine's time, and 30 to 59% of the worst ten's.

Cells with a slash are the typical case and the slowest 1%, in ms. `scripts/time-use` made the second and third parts.

| | 40,000 a second | The same at 20% loss, with a killed leader and a liar | 120,000, and 200,000 for a second |
| --- | --- | --- | --- |
| **The wait** | **38 / 148** | **51 / 604** | **88 / 770** |
| The limit | 20 / 45 | 25 / 60 | 19 / 41 |
| Times the limit | 1.9 / 3.3 | 2.1 / 10 | 4.5 / 19 |
| Settlement, p99 in s; its blocks take 12 | 13.5 | 13.7 | 13.7 |
| *One transaction: mean of the middle fifth / of the slowest 1%* | | | |
| Its gateway reads and checks it | 2.9 / 38 | 4.9 / 2 | 9.2 / 3 |
| Its client gives up on a gateway | 0 / 0 | 0.1 / 347 | 0 / 327 |
| To the leader | 6.2 / 49 | 11.5 / 28 | 21.1 / 136 |
| A handoff, and the leader's cut | 3.5 / 5 | 5.1 / 60 | 5.7 / 9 |
| To the witnesses | 14.0 / 16 | 13.3 / 108 | 25.2 / 32 |
| Their sync | 3.6 / 8 | 4.9 / 17 | 10.7 / 14 |
| The answer | 7.4 / 107 | 10.9 / 180 | 15.1 / 680 |
| *One fragment, from its signing until it is on the disks of* | | | |
| half of its witnesses | 8.8 / 28 | 13.2 / 30 | 18 / 92 |
| seven, which saves it | 15.5 / 47 | 16.5 / 49 | 25 / 110 |
| nine | 28.5 / 238 | 26.0 / 539 | 51 / 1,281 |
| all ten | 84 / 380 | 82 / 1,019 | 166 / 2,583 |
| The long tail, from nine to ten | 55 | 56 | 116 |
| *Share of all four cores: leader, witness, off duty* | | | |
| Computing | 23, 17, 7% | 25, 19, 9% | 36, 30, 12% |
| In the kernel, mostly sending and receiving | 35, 25, 12% | 40, 31, 17% | 34, 29, 22% |
| Taken by other guests | 8, 17, 13% | 5, 12, 15% | 6, 11, 16% |
| Idle, waiting for the disk | 2, 4, 1% | 4, 5, 4% | 1, 3, 2% |
| Idle, waiting for messages | 32, 36, 67% | 26, 33, 56% | 23, 27, 48% |
| The loop runs | 65, 53, 13% | 65, 57, 16% | 54, 51, 14% |
| The loop waits for a core | 22, 17, 2% | 26, 21, 5% | 35, 28, 8% |
| A witness has a sync under way | 49% | 44% | 45% |
| Datagrams a second at a node on duty | 48,000 | 87,000 | 75,000 |

The shares include the lab's clients and the tunnel, and cover the whole run, since a sample of 100 ms cannot be cut at a fragment's ninth witness. The fragments' rows count only those that all ten synced: 95%, 65% and 22% of them, so the last two columns flatter the tail.
The clocks were set once, and had drifted by some 4 ms at the third run.

**Why the last were last.**

- *Witnesses: a slower machine.* One in the quarter that lost most to other guests was the last of ten for 25 to 30% of its fragments. One in the best quarter was for 1% at most. Seven receipts of ten already hide this tail.
- *Users: a slower machine, which nothing hides.* In the calm run, 98% of the slowest waits are blamed on the user's own gateway. 71% were at the busiest one, whose machine lost 32% of its time, and the others at machines that lost over 40%.
  These answers came 107 ms after the seventh sync.
- *Under loss, a fault on top of that.* Over half of the slowest waits are clients that gave up, and the three worst slots were the killed leader's and the next two. The chain's longest gap was only 134 ms, yet the p99 stayed over 800 for three seconds. We have not traced why.

**What follows.**

1. Those on duty are busy, and more with packets than with logic. Their loops run or wait for a core up to 90% of the time. So give them less to do: few, large streams, and signatures off the loop.
2. The tail is the one gateway that a user depends on. So repeat the slow one's work: clients hedge, and a gateway off duty must have little to do.
3. Nothing mostly waits for others, and the disk is a tenth of the typical wait. The three legs can stay.

## With hubs and a leaner transport

`6709be62` ran the middle column's scenario on another such set of machines, whose median one lost 8.5% of its time, against 7.7. Its floor was quieter, so not all of the gain is the code's. [Runs in turn](routes-on-64-machines.md#the-second-build) show about half.

| 40,000 a second at 20% loss, with a killed leader and a liar | Before | Now |
| --- | --- | --- |
| **The wait** | 51 / 604 | **42 / 173** |
| The limit | 25 / 60 | 21 / 34 |
| Times the limit | 2.1 / 10 | 2.0 / 5.1 |
| *One transaction* | | |
| Its gateway reads and checks it | 4.9 / 2 | 1.4 / 8 |
| Its client gives up on a gateway | 0.1 / 347 | 0 / 1 |
| To the leader | 11.5 / 28 | **15.0 / 100** |
| A handoff, and the leader's cut | 5.1 / 60 | 3.6 / 20 |
| To the witnesses | 13.3 / 108 | 9.6 / 33 |
| Their sync | 4.9 / 17 | 3.1 / 5 |
| The answer | 10.9 / 180 | 9.2 / 54 |
| *One fragment is on the disks of* | | |
| half of its witnesses | 13.2 / 30 | 10.5 / 27 |
| seven | 16.5 / 49 | 13.5 / 44 |
| nine | 26.0 / 539 | 23.6 / 126 |
| all ten | 82 / 1,019 | 49 / 368 |
| Fragments that all ten synced | 65% | 97% |
| *Share of all cores: leader, witness, off duty* | | |
| Computing | 25, 19, 9% | 24, 19, 9% |
| In the kernel | 40, 31, 17% | 35, 28, 18% |
| Taken by other guests | 5, 12, 15% | 6, 14, 13% |
| Idle, waiting for the disk | 4, 5, 4% | 5, 6, 4% |
| Idle, waiting for messages | 26, 33, 56% | 30, 34, 56% |
| The loop runs, and waits for a core | 91, 78, 21% | 87, 76, 24% |
| Datagrams a second at the busiest on duty | 87,000 | 84,000 |

The overload after a takeover is gone: the second after each had a p99 of 94 to 120. **The last are now last for a slower leader.** Half of the slowest waits were on their way to one whose host lost 12% of its time. The slowest witnesses are still those on the slowest hosts.

**What stands in the way.** Those on duty are as busy as before, since the way in was only a third of the leader's datagrams. The rest are the relay's, compact fragments, votes and heartbeats. A loop that is taken up for 87% of the time turns each pause of its host into a queue.
The way to the leader takes 15 ms here and 8 on quiet hosts, where a leg needs 5, so slow hubs seem to cost as well.

## With witnesses as hubs, and fees

`9423d5a3` ran the same scenario once, on machines whose median one lost 10.8% of its time. One of the 67 gave no results, and the rest had no violation. That build also had rules for slow leaders that were later narrowed.

| 40,000 a second at 20% loss, with a killed leader and a liar | Hubs off duty | Now |
| --- | --- | --- |
| **The wait** | 42 / 173 | **44 / 130** |
| The limit | 21 / 34 | 24 / 56 |
| Times the limit | 2.0 / 5.1 | 1.8 / 2.3 |
| *One transaction* | | |
| Its gateway reads and checks it | 1.4 / 8 | 1.6 / 10 |
| Its client gives up on a gateway | 0 / 1 | 0 / 2 |
| To the leader | 15.0 / 100 | 11.5 / 19 |
| A handoff, and the leader's cut | 3.6 / 20 | 4.5 / 35 |
| To the witnesses | 9.6 / 33 | 11.1 / 42 |
| Their sync | 3.1 / 5 | 4.8 / 18 |
| The answer | 9.2 / 54 | **10.6 / 89** |
| *One fragment is on the disks of* | | |
| half of its witnesses | 10.5 / 27 | 11.3 / 27 |
| seven | 13.5 / 44 | 14.6 / 40 |
| nine | 23.6 / 126 | 25.4 / 152 |
| all ten | 49 / 368 | 57 / 1,060 |
| Fragments that all ten synced | 97% | 76% |
| *Share of all cores: leader, witness, off duty* | | |
| Computing | 24, 19, 9% | 23, 19, 8% |
| In the kernel | 35, 28, 18% | 30, 27, 16% |
| Taken by other guests | 6, 14, 13% | 10, 16, 15% |
| Idle, waiting for the disk | 5, 6, 4% | 5, 5, 4% |
| Idle, waiting for messages | 30, 34, 56% | 32, 33, 57% |
| The loop runs, and waits for a core | 87, 76, 24% | 82, 73, 20% |
| Datagrams a second at the busiest on duty | 84,000 | 64,000 |

The target for such noisy hosts is 1.5 times their floor, or 84 ms, so it is still missed. **The last are last for a slower machine again:** two fifths of the slowest waits are in the answer, and the next most in the takeovers' slots.
The quarter of the machines that lost over 22% of their time were the last witness for 27% of their fragments, and the best half for 2% at most.

Two more runs on those machines, with a host or four missing and no other violation:

| | The wait | The floor | |
| --- | --- | --- | --- |
| The same faults, and 100,000 a second for 3 s | 50 / 254 | 22 / 51 | Nobody was refused in the end. The surge's second had a p99 of 600. [With 2,000 followers](the-whole-fleet.md) it had over 7,000. |
| 120,000 a second, no loss | 162 / 9,634 | 24 / 242 | 0.6% were refused. The machines dropped 530,000 packets, and the busiest on duty handled 90,000 a second. |

**What stands in the way.** A quarter fewer datagrams on duty took a tenth off the kernel's share, and the loop is still taken up for four fifths of the time. The median is 20 ms above the floor, and no stage has more than 6 of those.
Three times the peak meets these machines' limit on datagrams. [No cheaper way off duty](off-duty.md) was found either. Larger datagrams are the one big lever that is left, at 18% by arithmetic, and need the path's size to be known.

## On one machine

`d8cff6e7` has the old pacer again, and has not run on separate machines. It ran in turn with `cfc83538` on 32 threads **without IFMA**, for 10 s with seeds 76001 to 76003. No run had a violation. Cells are p50 / p99 in ms.

| | `cfc83538` | `d8cff6e7` | Processor s for a million, before and after |
| --- | --- | --- | --- |
| `lan` | 5.4 / 20, 5.2 / 16, 6.3 / 30 | 5.1 / 22, 5.5 / 23, 6.3 / 28 | 268 to 287; **320 to 332** |
| `peak`, on disk | 895 with 4.7% unsaved, 74 / 1,417, 78 / 1,659 | 84 / 271, 108 / 1,262, 965 with 4.9% unsaved (*) | 604 to 645; 586 to 647 |
| `peak` at 20% loss, data in memory | 72 / 1,147, 69 / 181, 85 / 191 | 64 / 156, 66 / 141, 107 / 282 | 690 to 731; 686 to 721 |

(*) The host stole 15%. In the other runs it stole under 5%.

So on one such machine nothing has been gained that three runs can show, and `lan` takes 17% more processor time. We have not traced that; [witnesses that answer their own users](the-way-back.md) account for about 5.
**What stands in the way** is the processor: at 630 s for a million, `peak` keeps 25 of the 32 threads busy before the lab's own work. None of these changes has lowered that.

These are single runs on a quiet machine **with IFMA**, on disk, with seeds 77001 and 77002:

| | `cfc83538` | `d8cff6e7` |
| --- | --- | --- |
| `lan` | 5.7 / 15.4, with 7% stolen | 3.4 / 12.4 |
| `peak` | 52 / 302 | 37 / 117 |
| `failover` | | 44 / 7,946, with 0.2% refused and no violation. The p99 stayed under 300 for 34 s, and then it was overloaded. Why is not traced. |
| `crashes` | | All saved, and **one violation**: `follower_falling_behind`, in the 5 s after all nodes came back from a power cut |

## The release

`a684090a` ran on 67 such machines with IFMA, in turn with `dc61f31`, each under its own lab and with the usual client. The release differs by [a brake on loans](a-shared-tunnel.md), the patience of links, and two small fixes.
All hosts reported, and no run had a violation. Other guests took 3 to 10% of the mean machine's time, and 44 to 63% of the worst one's.

| 20% loss, a killed leader and a liar | Seed 93001 | 93002 | 93003 |
| --- | --- | --- | --- |
| `dc61f31`: p50 / p99 / p99.9 | 40 / 389 / 3,154 | 44 / 392 / 729 | 42 / 157 / 602 |
| `a684090a` | 36 / 146 / 344 | 35 / 126 / 217 | 38 / **255** / 555 |
| Their limits, p99 | 94; 76 | 78; 40 | 39; 45 |
| Near a handoff, p99 | 507; 340 | 592; 208 | 330; 567 |

The median fell by 3 to 9 ms with each seed. The p99 fell with two, and rose with the third, in which one leader's slow turn made nearly half of the slowest waits. Loss in bursts had 43 / 134, beside a limit of 27 / 79, with seed 93004.
The bare program had 26 / 110 when calm, 26 / 57 under loss, 32 / 807 in bursts, and 27 / 82 at 120,000 a second.

| | Calm, seed 93006 | The faults, seed 93002 | 120,000, and 200,000 for a second; seed 93005 |
| --- | --- | --- | --- |
| **The wait** | **29 / 55** | **35 / 126** | **49 / 1,589** |
| The limit | 20 / 41 | 21 / 40 | 21 / 78 |
| Times the limit | 1.5 / 1.4 | 1.7 / 3.1 | 2.3 / 20 |
| *One transaction: the typical one in ms / share of the slowest 1%* | | | |
| Its gateway reads and checks it | 1.3 / 10% | 1.2 / 11% | 3.0 / 0% |
| Its client is refused, and tries again | 0 / 0% | 0 / 0% | 0 / **80%** |
| To the leader | 7.4 / 26% | 8.7 / 18% | 13.8 / 10% |
| A handoff, and the leader's cut | 2.3 / 8% | 4.0 / 14% | 3.1 / 5% |
| To the witnesses | 10.2 / 24% | 9.4 / 15% | 11.9 / 3% |
| Their sync | 1.2 / 3% | 2.7 / 5% | 4.1 / 0% |
| The answer | 6.6 / **30%** | 9.1 / **37%** | 13.2 / 1% |
| *One fragment is on the disks of* | | | |
| half of its witnesses | 8 / 24 | 8 / 20 | 11 / 63 |
| seven | 16 / 31 | 12 / 28 | 18 / 83 |
| nine | 23 / 54 | 17 / 117 | 25 / 201 |
| all ten | 34 / 128 | 32 / 342 | 36 / 776 |
| *Share of all cores: leader, witness, off duty* | | | |
| Computing | 16, 15, 6% | 21, 17, 8% | 24, 21, 9% |
| In the kernel | 21, 24, 11% | 31, 27, 15% | 30, 28, 17% |
| Taken by other guests | 3, 11, 7% | 6, 11, 9% | 6, 7, 10% |
| Idle, waiting for the disk | 2, 4, 1% | 5, 5, 3% | 1, 3, 1% |
| Idle, waiting for messages | 58, 46, 74% | 37, 40, 65% | 39, 40, 63% |
| Datagrams a second at the busiest on duty | 29,000 | 72,000 | 79,000 |

**The last are last for a slower machine.** The quarter of the machines that lost most time were the last witness for 20 to 28% of their fragments, and the best quarter for 2 to 4%. With the faults, the busiest gateway alone had at least 45% of the slowest waits.

**What stands in the way.** When calm, the wait is within 1.5 times the limit. Under loss, parity and copies make 2.5 times the datagrams, and [a machine's tunnel has one core](the-fleet-again.md), which carried 72,000 to 97,000 a second in these runs.
So those on duty are at their limit while two fifths of their cores idle, and three times the peak is refused in part. Fewer and larger datagrams are the design that is left to try.

## Before the overload rules

The questions: what is left of the tail once takeovers are quicker, what holds a surge at 115,000 a second, and does either change show in turn with 0.6.0? Each needs slow hosts and a machine for every gateway.

All runs here had 71 machines of four cores with IFMA, 20% loss and hedging clients. None had a violation. `cae52f41` is the code before the changes, with its switches off.

| | A killed leader and a liar | 160,000 a second |
| --- | --- | --- |
| **The wait** | **36 / 77** | 251,000 refused; 14,000 to 136,000 ordered in a second |
| The limit | 19 / 28 | |
| Longest gap | 141 | |
| *One transaction: the typical one / the slowest 1%* | | |
| Its gateway reads and checks it | 1.4 | |
| Its client gives up on a gateway | 0 / **50** | |
| To the leader | 11.9 | |
| The leader's cut | 3.7 | |
| To the witnesses | 11.4 / 15 | |
| Their sync | 2.3 | |
| The answer | 5.4 / 18 | |

With no fault, the same machines had 34 / 65. So the tail with faults was the takeovers, and the clients that left the dead leader late.

**The surge was not held at a rate: it collapsed and recovered in waves.** The leader's four cores were 81% busy, and its tunnel 80% at most. Once it fell behind, gateways sent their batches again, it checked each repeat's signatures,
and its send windows let more in than it could read. Admission took everything, since the log had stood for 80 ms. So we took the repeats and the windows first, and left larger datagrams alone.
[One deadline](one-deadline.md), [after a takeover](after-a-takeover.md), [crowded hosts](crowded-hosts.md) and [the periods](second-paths-and-periods.md) have each change's own figures.

## With the overload rules

`9131348b` ran in turn with `d1b6244b` on one set of such machines, each under its own lab. The two labs have the same client. Other guests took 3 to 8% of the mean machine's time, and 38 to 59% of the worst one's.
The code that followed differs in how far the pacer cuts a rate, in the window on a limited line, and in one metric. These six runs had no violation.

| `control.toml`, 20% loss | Seed 1301 | 1302 | 1303 |
| --- | --- | --- | --- |
| `d1b6244b`: p50 / p99 / p99.9 | 40 / 130 / 268 | 37 / 238 / 456 | 40 / 460 / 788 |
| `9131348b` | 37 / 95 / 189 | 35 / 75 / 150 | 34 / 111 / 281 |
| Their limits, p99 | 36; 30 | 33; 46 | 39; 51 |
| The new p99, in limits | **3.2** | 1.6 | **2.2** |
| Longest gap | 167; 48 | 165; 75 | 148; 85 |
| Datagrams a second on duty, in thousands | 68; **68** | 67; **77** | 67; **69** |
| Turns that their leader kept | 74%; **57%** | 70%; 74% | 83%; **48%** |

The next two scenarios had blocks of 2 s, and the surge was cut to 24 s, so that each run would end sooner. The series gave each run a fixed time.
In all but the first pair of surges, one to four of the 71 machines had not finished by then. So those ten runs have the violation `host_missing`, and lack those machines' users. They have no other violation.

| `long-surge.toml` at 20% loss, `d1b6244b`; `9131348b` | Seed 1311 | 1312 | 1313 |
| --- | --- | --- | --- |
| Refused in the end, in thousands of some 1,900 | 310; 110 | 56; 55 | 241; 91 |
| p50 | 1,716; 204 | 510; 283 | 1,475; 625 |
| Longest gap | 393; 46 | 154; **379** | 299; 147 |

No surge has a p99, since over 1% were not saved. The new build checked 1.3 to 1.5 submissions for each saved one. A build before it, `7ef712c0`, had 16,000 refused on quieter hosts.

| `mass-return.toml`, `d1b6244b`; `9131348b` | Seed 1321 | 1322 | 1323 |
| --- | --- | --- | --- |
| p50 | 94; 45 | 62; 51 | 70; 51 |
| p99 | 7,438; 225 | 3,604; 269 | 3,310; **1,278** |
| Its limit | 36; 44 | 31; 64 | 48; 36 |
| Not saved | 1,552; 0 | 0; 0 | 489; 0 |
| Longest gap | 848; 58 | 2,953; 134 | 446; **802** |
| Needless takeovers | 1; 0 | 1; 0 | 0; **1** |

0.6.0 had a p99 of 119 and 300 in this scenario on other machines, with blocks of 12 s. We did not find out whether the hosts or the short blocks made it so much worse here.
The new build's slowest waits were on the way to the witnesses and in their syncs, for half to two thirds of their length. That, and its needless takeover, are not traced.

| `9131348b`, seed 1301 | The typical one | The slowest 1% |
| --- | --- | --- |
| Its gateway reads and checks it | 2.1 | |
| Its client gives up on a gateway | 0 | 12 |
| To the leader | 7.6 | 11 |
| A handoff, and the leader's cut | 5.3 | 13 |
| To the witnesses | 10.0 | 11 |
| Their sync | 2.5 | |
| The answer | 9.1 | **39** |

| p50 / p99 | Before, the faults | After, the faults | After, the surge (`7ef712c0`) |
| --- | --- | --- | --- |
| *One fragment is on the disks of* | | | |
| half of its witnesses | 12 / 26 | 10 / 20 | 56 / 307 |
| seven | 16 / 32 | 13 / 30 | 68 / 361 |
| nine | 24 / 69 | 19 / 145 | 122 / 662 |
| all ten | 38 / 404 | 60 / 528 | 344 / 1,855 |
| *Share of all cores: leader, witness, off duty* | | | |
| Computing | 23, 21, 9% | 23, 20, 8% | 38, 32, 14% |
| In the kernel | 32, 30, 15% | 29, 27, 16% | 39, 31, 23% |
| Taken by other guests | 3, 8, 6% | 2, 12, 10% | 2, 4, 4% |
| Idle, waiting for messages | 37, 36, 67% | 43, 36, 62% | 21, 31, 57% |
| The loop runs, and waits for a core | 84, 78, 18% | 75, 70, 17% | 91, 76, 17% |

The three columns are from different runs, and the middle one from other hosts. **The last are last for a slower machine:** the quarter that lost most to other guests was the last witness for 28 to 35% of its fragments, and the best half for 2% or less before the change.

**What stands in the way.**

- *The p99 with faults.* The takeovers no longer make most of it. Half of the slowest waits is now the answer: the fragment is saved, and the user's own gateway is slow to say so. A second gateway cannot help until the client hedges.
- *Datagrams.* Half as many messages [moved the median by 1 ms](second-paths-and-periods.md), and the p99 by less than two runs differ. So we kept the second paths, and the count stayed where it was.
- *The surge.* The leader's four cores are full: 79% busy, with threads queued for twice the time that there is. It checks every transaction's signature (62% of a core), its loop takes 53%, and the kernel 39% of all four.
  A leader that is so busy opens its slot 270 to 610 ms late. What is left to try is larger datagrams, and a leader that leaves the signatures to its witnesses, which changes what a bad batch costs.
- *The price.* More leaders on slow hosts now decline their turn. That shortens the users' waits, but such a gateway earns less.

### On a single machine

The same two builds ran in turn for 10 s, and `fifth-gone` for 40, on an idle machine of 32 threads **without IFMA**. The seeds were 140100 to 140102, after one run to warm the machine. No run had a violation.

| p50 / p99 | `d1b6244b` | `9131348b` | Processor s for a million |
| --- | --- | --- | --- |
| `peak` at 20% loss, in memory | 52 / 101, 53 / 106, 67 / 133 | 49 / 94, 50 / 91, 47 / 91 | 706 to 713; 694 to 707 |
| `lan` | 4.6 / 7.8, 4.6 / 8.4, 4.8 / 9.1 | **5.0 / 9.0, 5.0 / 8.7**, 4.8 / 8.6 | 296 to 305; 302 to 308 |
| `fifth-gone`, in memory | 44 with 17,499 unsaved, 40 / 194, 40 / 136 | 38 / 120, **5,046 with 562,127 unsaved**, 37 / 113 | 667 to 701; 651 to 717 |
| `peak`, on disk | 72 / 584, 78 / 268, 71 / 961 | **59 / 760, 67 / 829**, 64 / 733 | 613 to 634; 596 to 602 |

So the processor time has not moved, and `lan` is up to 0.4 ms slower at the median. **Each build fell into a lasting overload in one `fifth-gone` of three, and the new one's was far worse.** That is not traced.
The machine had no etcd, so that comparison was not repeated.

`scripts/time-clients` ran once on each. Most of its 72 cells moved by under a tenth. These fell by more: `tidewater send` one at a time (109 to 83 a second, and 57 to 51 at 128 KiB), Rust's and TypeScript's `send` at 6,000 bytes
(6,137 to 5,031, and 300 to 265), and two waits for `final` at 128 KiB (48 to 38, and 16 to 14). One run cannot tell that from noise. The program itself starts no slower.

**What stands in the way** there is still the processor, at 700 s where 450 is the aim. In a profile, signatures take 20% and waking threads 11%, and nothing else stands out. [Huge pages](pages.md) and [cheaper hashes](hashes-and-ciphers.md) were tried.

A rolling upgrade from 0.6.0 to `0befcc64` (`upgrade.toml` from version 7, at 5,000 a second on a busy machine) had no violation, no takeover, and a longest gap of 75 ms.
