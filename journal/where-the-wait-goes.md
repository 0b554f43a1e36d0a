# Where the wait goes on 64 machines

## The question

[The first run of the new path](new-path-on-64-machines.md) had a median 6 to 11 ms above the bare program's when calm, and 14 to 20 above it under loss.
One machine cannot say where that time goes, since its 75 nodes wait for each other's cores, and the simulator's costs are fitted to an older path.

1. On a leader and on a witness, how long does a message wait in the network's queues, in the socket, for its check, and for its turn?
2. Which of these gains by itself: carrying less, longer pieces, longer cuts, fewer collectors, a leader that reads once for each cut?

The smallest cluster that answers has all 64 gateways, since what reaches a leader grows with their number.

## Method

The machines were as in that run: 64 of four cores, three for the ledger and 16 of one core for followers. Each series had a fresh set, and the sets differ more than any two variants.

| Series | Trial | Machines |
| --- | --- | --- |
| 1 | `1fe69141` | IFMA; the median machine lost 7% of its time to other guests, and the worst 58% |
| 2 | `136cd9d0` | IFMA; 4% |
| 3 | `91c8d336` | IFMA; 3%, but a floor 2 ms higher |
| 4 | `7b1bd055` | IFMA; the same work took about 1.5 times as long, and the bare program collapsed at 120,000 a second |
| 5 | `507fd8ef` | no IFMA; under 1% |

Two runs cannot rank settings, since each has other leaders. So **a trial changes its settings every half second**, on all nodes by the wall clock. Each leader meets four variants, in rotating order, for 16 to 32 s.
The first 110 ms of each phase are left out, and with them the handoffs. So only rows of one run compare, and their p99 is kinder than a whole run's. A run that has collapsed ranks nothing, since its backlog outlasts a phase.
The trials also keep histograms of each step of the loop by role, and have no link-time optimisation. Cells are p50 / p90 / p99 in ms, from a sample of 150,000 waits.

The machines' clocks are up to 10 ms apart. The lab's stages therefore hold only as means over many slots.

## The answer: the leader was saturated, and being behind gave it more work

In the first series a slot's wait followed its leader's machine. With up to 5% stolen, most slots had a median of 34 to 47. With about 30%, they had 58 to 129. The leader's loop was busy for 80 to 95% of the time.

| Calm, mean in ms | Leader | Witness | Off duty |
| --- | --: | --: | --: |
| In the network, beyond the least | 3.9 | 2.9 | 2.5 |
| In the socket | 2.5 | 0.7 | 0.6 |
| Write and sync, where the bare program's median is 0.7 | | 2.6 | |
| Cores of the loop, and of the machine's tunnel | 0.61, 0.68 | 0.41, 0.32 | 0.15, 0.23 |

A rough fit gives the tunnel 20 µs for a send, 4 for a datagram and 40 for a wake-up. It hands a batch over as single datagrams. Four things loaded the leader without need:

- **The lab's own probe.** It repeated each message every 2 ms until that was acknowledged. On loopback that is at once, but here it took a round trip. By count, that was a third of the sends of the leader's machine. The bare program has no probe, so every earlier comparison was unfair to the node (`c47074aa`).
- **Carrying.** The leader sent 40,000 datagrams a second for it.
- **A stall of 10 ms** used up a busy gateway's share for copies, so the leader carried its pieces for 100 ms. 30 ms of unsaved log made it send every beat to all. One uncopied piece at a handoff made it carry that gateway's whole share (`e71637b3`).
- **The wrong gateways declined.** Sixteen ticks were too small a sample: machines that lost 4% declined, and ones that lost 30% led. Over all sleeps of the loop, lateness off duty predicted a slot's median with a rank correlation of 0.64 to 0.90 (`976e6512`).

The second series had the first and last of these mended in all its variants. Its unchanged settings gave 32 / 43 / 56, where the first series had 42 / 87 / 171. **We cannot say how much of that is the probe, the declining, or the machines.**

## Each change by itself

| Series, network | Variant | Wait | Kept |
| --- | --- | --- | --- |
| 1, calm | Pieces every 4 ms, cuts every 3, carry 55% of a gigabit | 42 / 87 / 171 | |
| | Carry 25% | 46 / 80 / 254 | |
| | The leader reads once for each cut | 43 / 78 / 266 | no |
| | Rests of 0.1 ms, not 0.5 | 42 / 103 / 291 | no |
| 1, calm | Carry 35% | 41 / 63 / 160 | |
| | and pieces every 8 ms | 40 / 55 / 116 | |
| | and one collector in each zone | 43 / 67 / 109 | no |
| | and cuts every 5 ms | 42 / 59 / 103 | no |
| 2, calm | As the first row | 32.3 / 42.7 / 56 | |
| | Pieces every 8 ms (*) | 32.5 / 40.9 / 54 | |
| | Every 6 ms, carry 25% (*) | 32.8 / 41.9 / 54 | yes |
| | Every 8 ms, cuts every 4, carry nothing (*) | 34.0 / 43.3 / 56 | no |
| 2, calm, nothing carried (*) | Pieces every 5 ms; every 10 | 34.7 / 43.0 / 55; 35.2 / 42.9 / 59 | |
| | Every 7 ms, with rests of 0.2 ms; of 1 | 33.5 / 40.7 / 52; 36.0 / 44.2 / 58 | |
| 3, calm | Pieces every 6 ms, carry 55%, zeros ahead of syncs | 35.4 / 45.3 / 61 | |
| | No zeros | 37.3 / 48.3 / 66 | no |
| | Rests of 0.2 ms | 35.7 / 55.7 / 99 | no |
| | The same, and up to 1 ms of checks on the loop | 34.5 / 46.7 / 70 | no |
| 3, calm, rests of 0.2 ms | Carry 55% | 33.8 / 44.5 / 66 | |
| | Carry 25%, rarer acknowledgements | 34.0 / 42.8 / 58 | the first |
| | Busy gateways send more often, by the root of their rate | 34.2 / 51.1 / 74 | no |
| | Cuts every 2 ms | 35.1 / 49.0 / 70 | no |
| 3, 20% loss | Pieces every 8 ms; the same with nothing carried | 39.2 / 49.1 / 64; 39.3 / 48.6 / 62 | |
| | and rarer acknowledgements, and no extra parity after 6 ms | 37.9 / 46.9 / 60 | the last |
| | and copies protected like pieces | 38.5 / 47.4 / 60 | no |
| 3, bursts | Pieces every 12 ms; a light send has at most 3n + 2 datagrams | 54 / 68 / 87 | |
| | No such cap | 49 / 73 / 137 | |
| | and a witness asks the leader after 2 ms, not 8 | 48 / 66 / 104 | no |
| 5, calm | Pieces every 6 ms, carry 25%, easing | 41.0 / 52.3 / 75 | |
| | No easing | 40.3 / 51.0 / 78 | |
| | Copies leave before the leader's piece | 40.8 / 53.3 / 85 | no |
| | Rarer acknowledgements, and a witness waits 16 ms | 40.8 / 53.2 / 79 | no |
| 5, bursts | With the cap | 71 / 93 / 132 | |
| | No cap | 67 / 101 / 204 | no |
| | Copies protected like pieces, and a witness waits 16 ms | 65 / 95 / 152 | yes |
| | No cap, and the leader carries | 90 / 158 / 275 | no |

(*) These also had rarer acknowledgements, a witness that waits 20 ms, and no pause of copies or wider beat after a stall.

A phase's p99 belongs to its one or two worst leaders, so we went by the median and the p90. Nearly everything that added to the leader's arrivals or sends lost at the p90, even where it shortened a period.
With carrying at 55%, plots of the waits show spikes of 40 ms and more in half of the slots, and few without it.

## Easing

On the slow machines of series 4, bursts collapsed for good: 561 at the median, and 7% unsaved. The leader still got 5,000 pieces a second, in ten datagrams each. We had fixed the periods by distance so that a wait could not feed itself.
But when those on duty are saturated, the fixed period is what keeps them so. Now the piece period grows by a third of any wait beyond three and a half round trips, which adds a sixth of that excess to the mean wait (`edcf5ed2`).

Series 5 had no IFMA, and saved all in bursts, at 72 / 238. That is one run on other machines. When calm, easing cost 0.7 ms there.
One idle machine of 32 threads without IFMA shows its gain alone. These are 8 s of `peak` with `b6e0bdac`, in turn, as p50 / p99:

| Seed | No easing | Easing |
| --: | --- | --- |
| 10601 | 829 / 2% unsaved | 79 / 270 |
| 10602 | 295 / 967 | 60 / 185 |
| 10603 | 85 / 267 | 57 / 214 |

In `lan` on that machine, the p99 was 22 to 27 with the defaults, 19 to 30 with easing from 4 ms on, and 18 to 29 with both periods doubled. The last saved a sixth of the processor time. We kept neither.

It applies only among over 48 gateways (`64292120`). Among 16, three simulated tests failed with it. In one, a gateway on a thin line eased off and never learnt that its line was thin.

## What else failed

- **Acknowledging a thin stream every 100 ms** left a witness 400 lone acknowledgements a second, and gained a millisecond at most. But a throttled leader was passed over in 7 simulated seeds of 8 in place of all, and most p99s rose. We first blamed the trial of the line, and lengthened its pings in vain.
- **Copies before the piece** should have kept a gateway's stall from holding up others. It showed no gain, and in simulation a muted gateway recovered 8 ms later (`90c24ea1`).
- **A second answer for a witness's own users** was never measured alone. It took one simulated seed of the hogs' test over its ceiling (`e559d814`).
- **The mean lateness of a timer**, as the measure of a stutter. A witness sleeps eight times as often as others, which diluted it. The share of time lost does not depend on that.

## What limits it now

- **Bursts.** Each piece takes 15 datagrams to each of eleven, and a witness needs every gateway's copy. A datagram costs the loop about 4 µs, of which 1.5 are the kernel's. The bare program neither decrypts nor decodes, so it bears pieces every 7 ms.
  A gateway also sends 260 Mbit/s there, mostly for the relay.
- **120,000 a second.** The leader needs 2.6 of its four cores, with the tunnel. Series 2 had 65 / 702, and series 4 and 5 were overloaded. Its loop's profile is flat: reading 0.13 core, cutting 0.17, sending 0.06.
- **Weak machines with many users.** Declining spares others, but not such a gateway's own users, least of all while it is a witness.

Pooling the pieces at calm gateways off duty would cut the arrivals on duty several times, for one more leg. We did not build it, since [the bare program gained nothing from hubs](shapes.md) at the peak.
