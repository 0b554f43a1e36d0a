# The lighter leader on 64 machines, and 200 followers

## The questions

[The trials](where-the-wait-goes.md) chose settings, in builds with probes that changed them every half second.

1. What does a plain release build give with its defaults, in turn with the bare program and with 0.3.0?
2. Do a few hundred followers keep up at 20% loss on real machines? One machine has no processor time for them, and virtual time has been too kind to the tail.

## 64 gateways

`936e2f7c` ran on a fresh set of the same machines, with IFMA. The median machine lost about 1% of its time to other guests, and the worst 15 to 44%. Runs lasted 20 s, or 10 at 120,000 a second, with blocks of 2 s.
Every machine's results count, and no run had a violation or a takeover. Times are ms.

| Run | Seed | p50 / p99 | The median slot's p99 | Bare program: the same three | Followers' lag, p50 / p99 |
| --- | --: | --- | --: | --- | --- |
| Calm | 10701 | 30.7 / 58.8 | 44 | 24.4 / 33.1; 32 | 20 / 68 |
| Calm | 10702 | 31.2 / 93.2 | 48 | | 23 / 78 |
| Calm, 0.3.0 | 10701 | 43.6 / 136 | 87 | | 29 / 109 |
| 20% loss | 10703 | 31.9 / 48.4 | 47 | 26.2 / 45.8; 39 | 36 / 135 |
| 20% loss | 10704 | 33.7 / 54.1 | 53 | | 40 / 127 |
| In bursts | 10705 | 49.9 / 154 | 125 | 28.6 / 43.0; 41 | 99 / 295 |
| 120,000 a second | 10707 | 55.9 / 1,085; 245 of 1.2 million unsaved | 1,081 | 27.8 / 44.0; 41 | 54 / 141 |

At 120,000 each one-core machine had one follower, and else two. 0.3.0 ran under its own lab, whose probe [loads the leader](where-the-wait-goes.md), so its row is too harsh.
`fifth-gone` did not start, since our list of hosts had the wrong number of followers.

- **One run of six met 50 ms.** The median is 6 to 7 ms above the bare program's, where the aim is 3.
- In each calm run, one leader's slot holds 70 to 80% of the slowest 1%. The runs with loss have shorter tails, perhaps because the leader carries next to nothing in them. Carrying nothing when calm is the next thing to run whole.
- In bursts, three quarters of the slowest 1% waited for an answer at the busiest gateway. At 120,000, two busy gateways had nearly all of them. Neither is traced.

## 200 followers

20 of those machines ran a gateway each, and 40 ran five followers each, for 40 s at the peak and 20% loss (seed 10708). A leader was killed, another lied, and 40 followers were down for 10 s.

| | Measured | Target |
| --- | --- | --- |
| Lag, p50 / p99 | 90 / **2,036** | 250 |
| Longest lag | 7.3 s | under the 10 s down |
| Sent to a follower, for each byte of the log | 1.53 | 1.6 |
| The proof everywhere | 19 | 500 |
| Followers with the whole log at the end | all | all |

All transactions were saved, at 34 / 137. The lag's tail is the 40 restarted followers as they catch up. The others had 89 / 265, and most of their slow samples are in the second of the fork. We ran no control without followers. So this step has not passed, and 1,000 machines were not asked for.
