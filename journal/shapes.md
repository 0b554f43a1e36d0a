# Is the 50 ms missed for the path's shape, or for the node's code?

**Problem.** On 64 machines, `4dcba72` had a p99 of about 100 ms at the peak, and 400 ms at 20% loss. One 32-core machine cannot say why, since `peak`
collapses there. The suspect was the shape: every gateway sends to all eleven on duty, so each of those takes 63 small streams. Pooling pieces through a hub in
each zone would have meant a new protocol.

**Answer: mostly the code.** A bare program with the same shape has about half the product's p99 when calm, and an eighth of it under loss. Hubs did no better. So
the shape stays, and the node's saving path is what must be rewritten. [The profile](profile.md) says where its time goes.

## Method

The bare program is [`shapes`](../docs/reference/lab.md#shapes). It is a bound that the product will not quite reach, since it has no clients, encryption, followers or
handoffs, and counts an ideal code in place of coding.

64 four-core virtual machines with IFMA ran a gateway each. Three more ran the ledger, and 16 one-core machines two followers each. The machines' network had the round
trips of `peak`, and the programs added the loss. Datagrams had 1,200 bytes, in a tunnel with an MTU of 60,000 that runs on the machines' own cores. Other guests took up to
47% of a machine's time. The runs of `shapes` lasted 10 s (`testing/shapes/plan.txt`), and came between the product's two series.

Times are p50 / p99 in ms, and each pair is one run with no fault. All 64 gateways ran and sent in every run, but the results were too large to collect from all. Brackets
give how many count.

## Results

| 40,000 tx/s | Tidewater | The lab's floor, p99 | `shapes`, same shape | `shapes`, through hubs |
| --- | --- | --- | --- | --- |
| Calm | 50 / 97 [21]; 40 / 112 [48] | 30; 36 | 31 / 56; 27 / 37 [48]; 29 / 59 [48] | 29 / 47; 28 / 42 [48]; 29 / 58 [48] |
| 20% loss | 53 / 415 | 40 | 29 / 41; 31 / 55 [48]; 31 / 59 [48] | 29 / 45; 32 / 59 [48]; 30 / 45 [48] |
| The same, with shorter ticks | | | 27 / 40 | 27 / 43 |
| The same, with a relay too | | | 25 / 93 [48], and 38 in the median slot | |
| 20% loss, a relay and three syncs | | | 31 / 55 [48] | 30 / 53 [48] |
| 20% loss in bursts of four | 74 / 370 [23] | 62 | 30 / 49 | 31 / 47 |
| **120,000 tx/s**, calm | 129 / 963 [35], with a needless takeover | 56 | 36 / 153 [48] | 34 / 82 [48] |

The parts that were checked had no broken promise. In the run with bursts, one follower did not start, because a port was taken.

At 20% loss the product's busiest node on duty handled 110,000 datagrams a second, and the mean one of `shapes` 34,000. The product took 0.46 core as the mean of all 64
gateways, and `shapes` 0.31 while on duty.

The product's typical wait there was admission 4.3, forward 16.2, cut 5.9, spread 7.4, sync 4.6 and answer 14.2 ms. Each of the three legs needs about 6, so every stage but
`spread` has 3 to 10 ms to give. The slowest 1% spent 72% of their time in `forward`, most of it at the busiest gateway. Whether its credit or its repairs held it up was not found out.

## What else was tried

| Variant of `shapes` | Result |
| --- | --- |
| Hubs | **We expected this to win.** It halves the leader's arrivals and cuts its outgoing bytes sixfold or more, and gains no time at 40,000. At 120,000 its p99 was lower, and its median slot's higher (81 against 56). |
| Two hubs for each gateway | p99 45, where its round's other runs had 55 to 62. That is one run. A second path may be worth trying for collectors. |
| The leader carries no piece | 29 / 47 against 29 / 41, at 20% loss. The leader sends 98 Mbit/s in place of 432. |
| It carries the 40 quietest, at 120,000 tx/s and 20% loss | It sends 1 Gbit/s, and some transactions get no answer. Hubs gave 34 / 107. |
| It carries everything | No quicker, and it sends 750 to 1,170 Mbit/s. |
| Three syncs in place of one | Lost in the noise, where each gateway has a disk to itself. On one shared disk they cost [40% of the wait](profile.md). |
| 200,000 tx/s, calm | 32 / 257, and 55 in the median slot. Hubs gave 40 / 1,039. |
| Cores kept awake by loops of idle priority | The median grew by about 10 ms, for the product too. Do not spin on shared hosts. |

## Followers, in the product's runs

| | Lag p50 / p99 | Bytes sent to one, for each of the log | Cores of one |
| --- | --- | --: | --: |
| Calm | 20 / 96; 26 / 113 | 2.6; 2.1 | 0.10 |
| 20% loss | 57 / 497 | 1.5 | 0.11 |
| In bursts | 105 / 17,170 | 2.5 | 0.11 |
| 120,000 tx/s | 7,750 / 11,370 | 0.9 | 0.12 |

The ratios of runs with missing parts are too high, since they are divided by the collected transactions alone.

## On one idle 32-core machine

Each pair is one run of the release programs, some of them shortened and with blocks of 2 s. None had a violation. With the nodes' files in memory, `peak` and a run like
`triple` were worse, since that machine is slow to give out new pages.

| Scenario | p50 / p99 | Floor's p99 | Also |
| --- | --- | --: | --- |
| `lan` | 8 / 17 | 1.7 | 212 processor seconds for a million |
| `lan`, on a machine without IFMA | 11 / 24; 13 / 55; 12 / 22 | 1.6 | In turn, [etcd's](peers.md) p99 was 10 to 12, and that of `3e9a5c0` 18 to 20. |
| The same at 200,000 tx/s | p99 5,308 to 8,225 | | etcd's was 28 to 93. |
| `peak` | 510 / 5,882; 52 / 340 | 21 | 620 and 602 processor seconds |
| `peak` at 20% loss | 45% not saved in 10 s | 26 | |
| `fifth-gone` | 62% not saved in 10 s | 25 | |
| `triple` | 38 / 139 | 21 | |
| `followers-at-peak` | 47 / 204 | 26 | lag p99 1,159 |

On the same machine, one run of `yardstick.txt` with 64 bare nodes gave 24 / 30 calm, 24 / 29 at 20% loss, 26 / 38 in bursts, and 27 / 40 at 120,000 tx/s.

## Limits

The runs are short, and the hosts' noise moves a p99 by 20 ms. So they cannot rank two variants that are closer than that, and the bare program itself often misses 50 ms there.
Compare medians, the median slot's p99, and runs made in turn.
