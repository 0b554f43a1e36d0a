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
