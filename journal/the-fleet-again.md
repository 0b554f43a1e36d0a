# The fleet again

## The question

[The whole fleet](the-whole-fleet.md) failed, and the damping of loans that followed has run only in a model. That run also had 401 machines, and among more than 256 their tunnel delays the first packet to a peer, by up to seconds.

1. Does the damping hold on real machines?
2. Can 2,000 followers fit on under 256 machines, eleven on eight cores?
3. What do gateways do for followers in a surge, that costs their users?

One machine cannot run hundreds of followers at the peak. About 600 fill the gateways' places and make trees three deep, so that is the first step. The whole fleet follows on the release.

## Eleven and five on a machine

`be5904ed` played `scenarios/fleet.toml` twice, with fewer followers. Each gateway and replica had four cores, and the followers shared 56 machines of eight. All had IFMA. Three tenths of the followers were down for 9 s.

| | 616 followers, seed 91001 | 280 followers, seed 91002 |
| --- | --- | --- |
| On each machine | 11 | 5 |
| Lag p50 / p99, ms | **21,758 / 48,234** | 181 / 9,110 |
| Those that returned, MB/s, beside the log's 8.8 | **1.5** | 13.6 |
| Bytes sent for each of the log | 2.54 | 1.67 |
| Packets that the machines dropped | 35 million | 3 million |
| The tunnel's cores, on one of the followers' machines | **1.07** | 0.60 |
| That machine's idle time | 44% | 77% |
| Users' wait p50 / p99, ms | 80 / 735, on 23 of the gateways | 51 / 267 |
| Followers that fell further behind | 565 | 25, in the surge |

In the first run we stopped too early for 42 hosts to read the log back, so their results are missing, and settlement was not checked.

**Our guess that larger machines would do was wrong.** A profile shows why: the tunnel takes one core at most, however many the machine has, and a follower at the peak needs 0.12 of it. So a machine carries about eight followers, and five can catch up at only 1.65 times the log's rate, which is what they did.
We had read "two thirds busy" as room to spare, in this run and in [the last](the-whole-fleet.md). To catch up at three times the peak, a machine may have under three followers.

That limit is the machines'. What followers did at the limit is ours: they sent half as much again, and took in a sixth of the log's rate.

## With the transport mended

[Four changes to the transport](a-shared-tunnel.md) followed. `ab69d3fd` then ran 297 followers on 132 machines of two cores, with seed 91003. It had **no violation**, a lag of 94 / 2,011 ms, and those that returned took in 25 MB/s.
Users waited 39 / 501 ms, and settlement took 13.7 s. A first try of that run never began, since we had named a start that was already past.

## The whole fleet

We wanted 800 such machines, but could get only 500 in all. So 2,000 followers shared 432 machines of four cores, with four or five on each. All had IFMA. `43474e4c` played `scenarios/fleet.toml` with seed 95001 and three replicas.
The ledger's ration for readers was raised, for the lab's own check. The control ran afterwards on the same gateways. All hosts reported in both.

| | [The last run](the-whole-fleet.md) | This one | Its control | Target |
| --- | --- | --- | --- | --- |
| Violations | Two kinds | **None** | None | None |
| Lag p50 / p99 of all followers, ms | 2,081 / 18,940 | 143 / 2,826 | | |
| The same of those that stayed up | | 143 / **2,064** | | p99 200 |
| Those that returned, MB/s | 8.9, and none level | 11.7, and **4 of 600** never level | | level in 5 s |
| Slowest proof, ms | 245 | 233 | 24 | 500 |
| Settlement p99, s | 18.3 | 13.7 | 12.7 | 14 |
| Users' wait p50 / p99, ms | 54 / 6,259 | **40.2** / 183 | 36.2 / 186 | median within 2 |
| The probes' p50 / p99, ms | | 22.4 / 52 | 20.5 / 31 | |
| A gateway's cores, and Mbit/s sent | 0.65, 238 | 0.52, 175 | 0.47, 145 | |
| A follower's cores | 0.22 | **0.17** | | 0.05 |
| Bytes sent for each of the log | 1.80 | 1.58 | | |
| Busy share of the mean machine | two thirds | 43% | 26% | |

The two runs differ in the code and in the followers on a machine, so they do not say what each gained.

- **The surge makes the lag's tail.** The median follower trailed by 110 to 170 ms in most seconds. That rose to 1,350 in the surge, and was back 3 s after it. Those that returned 9.6 s behind had a median of 176 ms after 4 s.
- **That is the tunnel's limit.** Four or five followers take about 0.55 of its one core at the peak, and the surge is 2.5 times that. The machines dropped 13 million packets.
- **The users' median is 4 ms above the control's.** The probes' median was 2 ms higher too, so about half may be the hosts. One pair of runs cannot tell.

Nine followers never became level again within the traffic's time, though all had the whole log at the end. They were not traced.
