# Hubs

These hubs were off duty. [Witnesses do their job now](witnesses-as-hubs.md).

## The problem

Each of 64 gateways sent each batch to the leader and ten witnesses. Under 20% loss a batch of a few transactions takes three datagrams, so a node on duty handled 70,000 to 90,000 a second whatever the load.
On [64 machines](where-the-time-goes.md) the kernel's time for packets exceeded all computing, and witnesses checked signatures in small batches, at twice the cost of large ones.

**The roofline.** The peak's log is 8 MB a second, which is 7,000 full datagrams, or about 10,000 with parity. Somebody must send it eleven times: 88 MB a second at the peak, and 264 at three times that.
Those machines drop packets once one of them sends about 100. The bare probes have a median of 22 to 24 ms, and each place that gathers adds half its period.

## The options

| | Who sends the log eleven times | Legs before the sync |
| --- | --- | --- |
| Copies, as before | Each gateway, for its own share | Two |
| Whole | The leader | Two |
| Coded | The witnesses, a seventh each | Three |
| Hubs | A few gateways off duty | Two, and one inside a city |

`cb046166` has them all behind the variable `TW_ROUTE`, with the periods behind others. These are single runs of `simulate`: `peak` without followers, 2 s after 2 s of warming, seed 811.
Cells are p50 / p99 in ms, and then thousands of datagrams a second at the busiest node on duty, which is mostly the leader.

| | Copies | Whole | Coded | One hub in each zone |
| --- | --- | --- | --- | --- |
| Calm | 32.3 / 39.3; 48 | 34.4 / 48.4; 103 (*) | | 32.1 / 38.0; 25 |
| 20% loss | 34.3 / 43.1; 69 | 2,474 / 5,767; 143 (*) | | 32.6 / 38.8; 51 |
| The same on crowded machines | 40.7 / 51.7; 69 | | 50.6 / 61.6; 84 | 38.4 / 47.1; 52 |
| `bursty` | 38.1 / 50.2; 140 | | | 38.7 / 85.0; 185 |
| 120,000 a second on 2 Gbit/s | 34.7 / 45.2; 65 | | | 34.6 / 43.4; 63 |

(*) With a line stated as 10 Gbit/s. Hubs that pooled for the leader alone, which sent the bodies whole, collapsed in the same way.

[The same build on 64 machines](routes-on-64-machines.md) agreed at the peak: 40 / 126 and 46 / 168 with hubs, 50 / 317 and 65 / 175 with copies, and a collapse with whole bodies.
**At 120,000 a second it did not.** Hubs collapsed, copies nearly did, and only the coded way held. The simulator has no machine that drops packets when it is busy.

## What the collapse showed

In that build a gateway above 1 MB a second still copied its own batches, since they are large already. The busiest had lost 45% of its time to other guests, and its interface dropped 73,000 packets.
Every fragment had a share of it, so every fragment waited, all witnesses asked the leader, and the leader sent ten answers for each. With the coded way, a slow gateway delays only its own users.
We read this from the hosts' counters and the stages, and did not trace it. `2dcf7796` changed five things for it. They were not timed one by one, since the simulator does not show the fault.

1. **The leader gets a batch last.** A busy sender spends much of its time between two of its eleven sends, so that is where its stalls fall. Now the leader orders nothing that the witnesses have not been sent.
2. **No gateway with neighbours copies.** A heavy one takes all hubs in turn, so the busiest gateways send each byte once.
3. **There is a hub for each 2 MB a second,** from the steadier half of the neighbours. One copies 40 MB a second at most, and sends the rest to the leader alone. So overload turns into the coded way.
4. **A late batch goes to the leader alone.** Most often only the confirmation was late, or the gateway itself. Eleven more sends were the worst answer to that.
5. **The leader codes sooner** in a large set, where it has much else to send.

## The periods

Batch, pool and cut, in ms, with one hub in each zone. The last figure is processor seconds for a million.

| | 3.5, 2, 3.5 | 6, 2, 3.5 | 3.5, 3.5, 3.5 | 3.5, 2, 2 | 2, 1.5, 2 |
| --- | --- | --- | --- | --- | --- |
| 20% loss | 32.6 / 38.8; 438 | | | | 31.2 / 36.5; 485 |
| On crowded machines | 38.4 / 47.1; 514 | 39.2 / 48.8; 496 | 38.4 / 47.2; 510 | 38.3 / 47.7; 532 | 38.3 / 47.9; 560 |

Shorter periods gain 1.5 ms on quiet machines and nothing on crowded ones, for a tenth more work. So the three are a quarter, a sixth and a quarter of the round trip.
Copies took 400 and 476 with batches every 9 ms, so hubs spend about a tenth more in all. It is spent off duty.

Loss in bursts adds a fixed run of parity to each send, and filled the hubs' lines. Pools every 4 ms with batches every 7 gave 38.0 / 47.7, and every 6 with 5 gave 37.8 / 47.4. So both periods grow there, and pools go to the witnesses with light parity.

## Two wrong guesses

**That more hubs would carry three times the peak.** With those five changes, 64 machines at 120,000 a second collapsed again, while 0.5.0 had 47 / 246 on the same hosts. The step in the load overflowed the hubs before any rate showed it,
the leader coded, and its checks took 57% of a core in place of 40, probably for late batches that came twice. At that rate the average batch fills a datagram anyway. So since `0f05ecc5` gateways copy directly above 190 kB a second each,
and as soon as their hub says that it is full. On noisy hosts that gave 102 / 1,270 and 117 / 384 with all saved, against 73 / 502 and one collapse for 0.5.0. That is no winner, and far from the target.

**That hubs make the easing needless,** which is the loop that lengthens the periods when waits grow. These runs are of real processes on one 32-core machine without IFMA, which `peak` saturates, with data in memory.
The other three of the six runs had 6 to 31% of their time stolen, and both builds collapsed in them.

| | Before hubs, `e3a4fd78` | Hubs with no easing, `da90686b` |
| --- | --- | --- |
| `lan`, on disk | 5.8 / 19.1 | 5.4 / 16.2, and 5.8 / 17.0 |
| `peak` | 41 / 101 | 56 / 157, and 87 / 278 |
| `peak` at 20% loss | 50 / 102 | 899 / 9,732, and 199 / 1,360 |

So the easing is back for hubs too, and lengthens their period and the wait for their confirmations.
These runs took turns on such a machine, with `scripts/benchmark --short peak-memory peak-loss` and seeds 9341 to 9343. The share of time stolen is in brackets.
`755ea442` is `74a9750e` with a trial switch: `TW_HUBS=none` copies directly, with the periods from before hubs.

| | Seed | Before hubs, `cfc83538` | Hubs with easing, `755ea442` | The same with no hubs |
| --- | --- | --- | --- | --- |
| `peak` | 9341 | 823 / none, with 7,890 unsaved (1.3%) | 48 / 103 (0.1%) | |
| | 9342 | 53 / 121 (1.6%) | 52 / 110 (0.5%) | |
| | 9343 | 54 / 123 (1.6%) | 59 / 135 (1.1%) | |
| At 20% loss | 9341 | 54 / 116 (0%) | 82 / 207 (0.8%) | 71 / 220 (0.6%) |
| | 9342 | 56 / 136 (0%) | 113 / 283 (3.2%) | 78 / 190 (0.3%) |
| | 9343 | 97 / 234 (2.9%) | 69 / 148 (0.1%) | 59 / 136 (0%) |

No run had a violation, and all others saved everything. With the easing, hubs did not collapse, and the calm peak is level with the older build.
**Under loss they are still worse on this machine:** the middle p99 is 207 against 136, for about 3% more processor time. The waits follow the stolen time, and at like shares the p99 is about a fifth higher.
Without hubs the median wait was lower in all three rounds, but with less stolen, and the middle p99 was 190. That is no clear cure, so hubs stay, since they won on 64 machines.
The next thing to try is a longer batch period with hubs. `TW_HUBS=slow` in that commit has it, and was not run.

## Smaller choices

- **Neighbours are measured.** A zone's name is its operator's word, and says nothing of distance. With ranking by a hash, gateways that disagree only make one more stream.
- **A tag, and not a signature.** A signature on each of 12,000 batches a second would add a third to the leader's checks. The tag is one hash, under a secret from the two gateways' keys, so it needs no message either.
  Witnesses cannot check it. They keep each sender's copies apart, and the leader's checksums pick the true one.
- **A pooled batch never replaces a stream.** A hub could otherwise replay an old stream, whose offsets would make a sound leader look like a censor.
- **Confirmations, and not two hubs for each batch.** Two would double the bytes on duty. This was not built.
- **A late answer from the leader says nothing about the hub.** Only a reported gap at the head of the stream does. Otherwise a slow leader would drive all gateways back to copies at once.
- **A hub does not refuse a surge.** A first version did, by silence. After a takeover's backlog, each gateway would then have lost both its hubs for the slot.
- **An even share of inlining** replaced the sorted sum of everyone's rates and the surge mode. It needs no word from the others, and a token bucket bounds it.
- **A sender whose copies held saving up** was inlined for the rest of the slot. For a hub that is a quarter of the log, so it now lasts 125 ms, and four times as long after each repeat.

## What stands in the way

The median is 8 ms above the floor in `simulate`, against a target of 3. Three places gather, for 1.5, 1 and 1.75 ms. The leg to the hub takes 1.5 there, and checks and turns on the leader and the witnesses the rest.
With periods of 2, 1.5 and 2 it is still 7 above. So the periods cannot close the gap, and only less work for each turn can.

Slow hubs do cost. On 64 machines under loss, the way to the leader took 7.7 ms on quiet hosts, and 15 when the median one lost 8.5% of its time. Before hubs it took 11.5 on such hosts.
A hub that is late by less than the gateway's patience is never left.

The leader's datagrams fell by only a quarter under loss. What is left is mostly the relay, heartbeats, receipts and compact fragments.

The ways to a witness are still more than four in the code. A fragment comes by copies, or from the leader (inlined, whole, coded, supplied or repeated), or pushed at a handoff, or by a fetch. The leader's five share one budget, but not one message.
