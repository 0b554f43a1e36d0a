# Witnesses as hubs, and longer periods, on 64 machines

## The question

Witnesses are now the hubs, and longer periods would save a quarter of the sends on duty. In virtual time that costs a millisecond or two. Does it pay on machines whose hosts take time away, and whose kernels cost more than the node?
And do hubs still gain anything over copies? One machine has neither slow hosts nor a limit on one machine's datagrams, so this needs a machine for each gateway.

## The runs

`ab72709f` ran on 67 virtual machines of four cores, once for each row, with its variants behind `TW_X`. Waits are p50 / p99 in ms. No promise was broken, and two runs lack one host's results.
The hosts' noise changed from run to run, and is as large as the gaps between rows.

| 40,000 a second at 20% loss | The wait | The floor | Median machine's time taken | Datagrams a second on duty | The loop runs and waits: leader, witness |
| --- | --- | --- | --: | --: | --- |
| Hubs off duty, `f35243aa` | 37.4 / 93 | 23.6 / 60 | 8% | 60,000 | 78, 72% |
| Witnesses as hubs | 38.8 / 90 | 22.1 / 40 | 4% | 62,000 | 74, 78% |
| **With longer periods** | **34.8 / 78** | 21.6 / 40 | 3% | 57,000 | 72, 73% |
| The same with no hubs | 47.1 / 108 | 22.2 / 57 | 10% | 56,000 | |
| The same with no users' signatures on the loop | 44.8 / 113 | 22.3 / 49 | 12% | 61,000 | 57, 57% |

The second and third rows had like hosts, so the longer periods were kept. Hubs seem to gain too. Half of the slowest waits were spent on the answer.

| 120,000 a second, no loss | The wait | The floor | Median machine's time taken | Packets dropped |
| --- | --- | --- | --: | --: |
| Witnesses as hubs | 126 / 1,159 | 23.6 / 51 | 13% | 362,000 |
| With longer periods | 121 / 5,538 | 19.9 / 45 | 4% | 186,000 |

**Three times the peak is not held.** In the first of these the leader's four cores were idle for 18% of the time, its checks of users' signatures ran for 0.7 of a core, and its loop waited for one for 37%.
