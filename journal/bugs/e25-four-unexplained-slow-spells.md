# E25: four slow spells that were never explained

**Found by** the project's own runs: `backlog` refused for 7 s after its backlog fell, `crashes` with seed 2703 saved 89%, 226 transactions were not saved beside payloads of 128 KiB, and a line with a queue under 25 ms stayed congested.

The first three were seen on real processes, where a busy machine can cause the same, and no quiet one was to be had. Each of the four was played once in `simulate`, on 061abcd. None showed again, and no run had a violation.

| Run | Result |
| --- | --- |
| `backlog` at a fifth of its rate and limit | The first block after the pause settled only 41,727 entries, so saving stopped again for about 6 s. It resumed within 2 s of the next block. |
| `crashes`, seed 2703, at 2,000 a second | All 219,587 were saved, with a median wait of 30 ms. Before the first fault none waited over 45 ms. |
| 16 gateways at 4,050 a second, 1.2% of them of 128 KiB | All 36,096 were saved, with a p99.9 of 62 ms. |
| `narrow-lines` with a queue of 20 ms | All were saved. It recovered from each trouble, and the longest slow spell was 4.25 s. |

That explains none of them. `simulate` has neither HTTP nor a crowded host, and the last two runs are not the original ones. With no run that shows a fault, there is no test.
