# The loop, the links and one sync on 64 machines

## The question

On one 32-core machine, `peak` with the new path has a median of 32 ms and a p99 of 60, with 75 nodes sharing the cores and one disk.
Threads there wait for a core as long as they run. So that machine cannot say:

1. What is the p99 when each gateway has a machine, calm and at 20% loss, beside the bare program?
2. Is the rest of the miss processor time, or stalls of single machines? The first calls for a cheaper loop, and the second for more second paths.

The smallest cluster that answers has all 64 gateways, since what reaches a leader grows with their number.
The aim of 300 processor seconds for a million was meant to be met before this run, and is not: `peak` takes over 400.

## Method

64 four-core virtual machines with IFMA ran a gateway each, and its clients. Three ran the ledger, and 16 one-core machines two followers each. Their own network had the round trips and jitter of `peak`,
through a tunnel that runs on their cores. Other guests took 3 to 9% of the mean machine's time, and up to 57% of one's. Runs lasted 20 s, or 10 at 120,000 a second and 40 for `fifth-gone`.
Every run has the results of all 83 machines. All but the first two had blocks of 2 s. The series took 141 core-hours.

The trials `c1eac53a` and `e51ed046` take their settings from the environment. The second has a thread for dear sends, as in `d736aab9`.
Each figure is one run, as p50 / p99 in ms. The hosts' noise moves a p99 several times over, so only large and repeated differences count.

## Results with the default settings

| | `2f512757` | `e51ed046` | 0.3.0 | Bare program |
| --- | --- | --- | --- | --- |
| Calm | 33 / 81 | 38 / 88 | 38 / 150 | 27 / 58 |
| 20% loss | 41 / 367 | 47 / 249 | | 27 / 55 |
| The same in bursts of four | | **788 / 5% unsaved**, and a needless takeover | | 31 / 70 |
| 120,000 a second | | 96 / 709; **six followers ended behind**, which is a violation | | 28 / 67 |
| `fifth-gone` | | 33 / 92; longest gap 38, slow spell 0.5 s, all saved | | |

[On other machines](shapes.md), 0.3.0 had 53 / 415 at 20% loss, 74 / 370 in bursts and 129 / 963 at 120,000. So **bursts have got worse**.

## Variants

The leader carries pieces up to a share of a gigabit, by default 55%.

| Trial | Setting | Calm | 20% loss |
| --- | --- | --- | --- |
| `c1eac53a` | Carry nothing, both collectors answer | 39 / 135 | started late, and did not run |
| | Carry 20%, both answer | 38 / 924 | |
| | Carry 20% | 36 / 82 | |
| | Carry 35% | | 43 / 96 |
| | Carry 45%, no check on the loop | | 50 / 729 |
| | The same, with pieces and cuts every 6 ms | | 41 / 112 |
| `e51ed046` | Carry 30% | 35 / 65 | |
| | Carry 45% | | 39 / 219 |
| | The same, with no check and no send on the loop | | 50 / 154 |
| | One first collector in each zone, pieces every 6 ms | | 40 / 122, with the seed of the 47 / 249 above |

## The answer

**It is the number of sends and wake-ups on duty, and then whatever turns a stall into a long spell.** On duty the busiest loops ran for 60% of the time and waited for a core for 25%, on machines with idle cores.
The tunnel took another 0.6 core. So each leg meets two queues that are nearly full, and the sync stage takes 3 to 5 ms where the disk takes 0.7.

- **A wrong guess:** that the loop waited because each send woke the tunnel on its core. With the sends on a thread of their own, that thread took 0.08 core, and the loop waited as before.
  The waits were no better, so `5d679feb` takes the thread out. That build has not run on these machines.
- More threads lose. Both runs without checks on the loop had the worst medians at their periods.
- Fewer sends win under loss: both runs with longer periods beat their partners, by 6 to 9 ms at the median.
- In bursts nobody is carried, so all 64 copy to eleven every 4 ms, in up to a dozen datagrams. The machines dropped 959,000 packets. The old periods grew with the wait, which thinned this out, and the bare program uses 7 ms there.
- The worst tails, of 200 to 900 ms, lay mostly in the `forward` stage of the busiest gateway or of one leader. Not traced. The suspects are the packets that the machines dropped, and a stall taken for a full line, which narrows the credit.

## What followed

`cbd34e23` gathers a piece for 6 ms under heavy loss and 8 in bursts, among over 16 gateways. **It has not run on these machines.** `simulate` with tunnelled costs does not collapse in bursts, but agrees on the direction:
with `e51ed046`, 4 s of `peak` gave 53 / 123 with pieces every 4 ms, 50 / 87 with 6, and 47 / 68 with 12.

[Later runs](where-the-wait-goes.md) traced the tails to saturated leaders. They also found that the lab's probe had loaded the leader in all of the runs above, but not in the bare program's.
