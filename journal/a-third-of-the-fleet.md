# A third of the fleet, on streams

## The question

In virtual time, [streams](followers-streams.md) let followers catch up when all are behind. Do they on real machines, with several levels of trees, real disks and the real ledger? One machine cannot run hundreds of followers at the peak.
A third of the fleet is the smallest run with trees as deep as the whole one's, but for one level.

## The run

One run of `6709be62`, with seed 74001, on four-core virtual machines with IFMA whose datagrams travel in a tunnel. 64 gateways and three replicas had a machine each, and 672 followers shared 112, six on each.
It lasted 54 s at 40,000 transactions a second, with 20% loss and round trips of 10 to 16 ms between four cities. A leader was killed at 18 s, another lied at 25 s, and 200 followers were down from 32 to 41 s. The control ran on the gateways' machines, without followers.

| | With followers | Control | Target |
| --- | --: | --: | --: |
| Users' wait p50 / p99, ms | 42.5 / 175 | 42.2 / 173 | |
| A gateway's cores, and Mbit/s sent | 0.58, 179 | 0.54, 138 | |
| Lag p50 / p99, ms | 209 / **9,339** | | p99 200 |
| Those that returned, MB/s, beside the log's 8.8 | **12.6**, and 141 of 200 never level | | level in 5 s |
| A follower's cores | **0.17** | | 0.05 |
| Bytes sent for each of the log | 1.64 | | 1.30 at least |
| Slowest proof, ms | 170 | 27 | |
| Violations | **Five followers fell further behind with room to spare** | None | |

So the collapse is gone, where 0.5.0 had a median lag of 27 s, and followers cost users nothing that shows. The followers' own targets are all missed.

## Who fell behind

The followers' samples, by the share of time that their machine lost to other guests. Lags are from before the 200 were killed.

| Stolen | Followers | Lag p50 / p99, ms | Ever 2 s behind | Median MB/s after returning | Sends, in logs | A machine's dropped packets |
| --- | --: | --- | --: | --: | --: | --: |
| Under 6% | 252 | 168 / 501 | 0 | 15.5 | 1.68 | 30,000 |
| 6 to 15% | 228 | 178 / 591 | 1 | 14.8 | 1.64 | 35,000 |
| 15 to 25% | 108 | 211 / 4,519 | 15 | 14.3 | 1.32 | 32,000 |
| 25 to 40% | 48 | 264 / 4,606 | 17 | 13.4 | 1.04 | 22,000 |
| Over 40% | 36 | 1,761 / 14,578 | 27 | 7.2 | 0.42 | 7,000 |

- **The seconds of lag are on the stolen machines, and did not spread.** Those in the last row had almost no idle time, and their receiving threads waited for a core half of the time. Their children had mostly left: they sent a quarter of what the others did.
- **Sound followers still miss 200 ms.** Each depends on about ten ancestors, and puts up with one that is 100 ms late. That is the likely cause, but the run did not record the trees.
- **Nothing shows that drops feed parity and loans.** Drops go with what a machine sends (a correlation of 0.40) and against theft (−0.27). By arithmetic they are under 1% of its datagrams, beside the 20% that the lab drops. Loans were not recorded.
- **The five violations were on sound machines**, with 0.3 to 5.3% stolen. Each had spells of 17 MB/s or more, and seconds at 3 to 7.
- On sound machines a follower ran 0.098 core in its receiving thread, 0.042 in the sending one and 0.011 in the store. With the tunnel and the lab, the machine spent 0.36 for each.

## Why 5 MB/s

This is from reading the code, and fits the rate. A follower that is behind never blames a parent that sends anything within half a second, and borrows around it only when a gap is a second old.
Its windows hold 5 MB. So one slow parent can hold it to 5 MB/s, below the log's rate.
And the free places that a returning follower finds are below those that have lost their children, or have just returned too.

`scenarios/followers-slow-hosts.toml` shows this in virtual time: 12 followers return among 40, of which 8 can send 90 Mbit/s. A first version with stuttering followers did not (22 MB/s). These are single runs with seed 1, and seeds alone differ by 7 MB/s.
The variants are settings of `a6a9b2e9` and `1e1e67fd`, such as `K_BLAME=1`.

| Variant | MB/s | Never level | The others' lag p99, ms | `all-behind` with 60, MB/s |
| --- | --: | --: | --: | --: |
| As in the run | 11.1 | 12 | 456 | 29.1 |
| A: every loan counts against the parent, and a gap waits 300 ms | 16.3 | 12 | 423 | 30.2 |
| A, with no further wait | 13.2 | 11 | 421 | |
| A, and one that is behind offers no places | 13.5 | 10 | 1,102 | 23.7 |
| C: A, without keeping to a lender or waiting longer after needless loans | 13.6 | 10 | 249 | |
| B: A, and a parent goes after two loaned chunks and 300 ms, not four and 1 s | 20.8 | 6 | 429 | |
| B and C | 17.5 | 9 | 297 | 31.3 |
| B with 150 ms, and no longer wait after needless loans | 15.3 | 10 | 230 | |

B mostly deletes, and looked best. A trace showed one follower keeping to a slow lender for seconds, so `e7359722` has B without that rule. **On new seeds it gained nothing in catching up:**

| Seed | MB/s, before and with `e7359722` | Never level | The others' lag p99, ms | Others that fell behind |
| --- | --- | --- | --- | --- |
| 2 | 8.6, 11.6 | 11, 11 | 946, 514 | 2, 0 |
| 3 | 15.8, 10.5 | 8, 9 | 561, 616 | 1, 0 |

The older side is `1e1e67fd`, so it also lacks a few unrelated changes. And `a_stripe_with_no_source_stalls_nobody` fails unless a follower keeps to a lender that helps.
`08ab2938` is B itself, and passes the relay's own tests. It has run on no new seed, and most of the lab's relay tests have not run on it. So **none of this is kept**, and the fault is open.

## What did not make a follower cheaper

Thirty followers with no fault, on the tunnelled machines' costs. The settings are in `90a51fb5`.

| Variant | Lag p50 / p99, ms | Wire ratio | Cores |
| --- | --- | --: | --: |
| As in the run | 30 / 89 | 1.52 | 0.117 |
| The receiving thread rests for 4 ms after a reading | 38 / 113 | 1.56 | 0.112 |
| A block counts as lost only once three quarters of its send have been seen | 30 / 105 | 1.52 | 0.118 |

Rests with half as many cursors and reports raise `followers-overloaded` from 3.9 to 4.3 MB/s, where it needs 5.4. B and C leave it at 3.9. None of these was kept.
A first rest of 5 ms seemed to choke the transport. That was a wrong guess: the simulator ends a reading at 32 datagrams and the thread counted batches, so it took a full reading for an emptied socket.

## What stands in the way

- **A follower's cost.** The simulator charges 0.117 core with large transactions, and sound machines took about 0.16 with small ones. That difference needs a profile on such a machine. Until it falls, six followers do not fit a machine that loses 40%.
- **Finding a quick parent is trial and error.** A search knows nothing of a parent's speed, and each wrong one costs at least 300 ms. A rule by which a follower short of processor time sheds children is in `a6a9b2e9`, unmeasured: the simulator gives all followers the same cores, and its stutter does not count as waiting for one.
- **The measurement.** One run of that scenario takes two to three processor minutes, and seeds alone move it from 8.6 to 15.8 MB/s. Judging B needs about ten seeds on each side.
