# Simulating rented machines

**The problem.** With the `tunnelled` costs, a leader's loop ran for 36% of the time at the peak, where [real ones](where-the-time-goes.md) ran for 65. So `simulate` held three times the peak at 46 / 75 ms, and real machines did not.
Those costs were measured with warm caches, and no other guest ever took a core.

**What was done.** `rented` is `tunnelled` with all work 1.7 times as slow, and with machines that stand still for 2 to 40% of the time, as the hosts' counters showed. The factor is fitted to the processor time on duty.
The pauses' mean of 4 ms is a guess, and they stop all four cores together. The units were not measured again: `tidewater-lab costs` did not finish in the time for which we had two such machines.
The older sets stay, since tests hold figures to ceilings under them.

These are p50 / p99 in ms with 64 gateways. Simulated runs last 2 s, with seeds 5601 and 5602. [The real ones](periods-on-64-machines.md) are single runs, and all are of `ab72709f`.

| | Real | `rented` | `tunnelled` |
| --- | --- | --- | --- |
| 40,000 a second at 20% loss | 39 / 90 | 55 / 90, 48 / 79 | 38 / 48 (`800e1631`) |
| With longer periods | 35 / 78 | 52 / 81, 48 / 79 | |
| With no hubs | 47 / 108 | 60 / 124, 52 / 90 | |
| The leader's loop runs | 62 to 64% | 56 to 64% | 37% |
| 120,000 a second | 121 to 126 / 1,159 to 5,538 | Collapses: a median of 6 s or more | 46 / 69, with a tenth stolen |

So under `rented` the p99 at the peak is within a fifth, and the variants come in the right order. The median is up to a half too long: the scenario adds delay and jitter to the machines' own, and its floor is 2 ms higher.
It overstates overload, and `tunnelled` misses it. Its floor has no pauses.
