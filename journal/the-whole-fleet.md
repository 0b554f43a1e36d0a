# The whole fleet, on streams

## The question

[A third of the fleet](a-third-of-the-fleet.md) no longer collapsed, but followers below a slow host fell seconds behind. That has a fix, shown in a model of a few hundred relays.
Do 2,000 real followers keep up at the peak, get level after 600 of them return together, and recover from a surge? Do they cost users or settlement anything? In virtual time that run would take seven processor hours, and would have no real ledger, kernel or host.

## The run

**They did not keep up.** One run of `9423d5a3` played `scenarios/fleet.toml` with seed 82001, at 20% loss and with round trips of 10 to 16 ms between four cities. 64 gateways and three replicas had a four-core virtual machine each, and 2,000 followers shared 334, six on each.
Datagrams travel in a tunnel that runs on those cores. Among so many machines it also delays the first packet to a new peer.
The ledger's ration for readers was raised for the lab. A control ran on the same gateways without followers, and 4 of its 67 hosts gave no report.

| | A third of the fleet | The whole | Target |
| --- | --- | --- | --- |
| Lag p50 / p99, ms | 209 / 9,339 | **2,081 / 18,940** | p99 200 |
| Those that returned, MB/s | 12.6 | **8.9, and none level** | level in 5 s |
| Followers that fell further behind with processor time to spare | 5 | **38** | none |
| Slowest proof, ms | 170 | 245 | 500 |
| Settlement p99, s | | **18.3**; the control had 18.0 | 14 |
| Users' wait p50 / p99, ms | 42.5 / 175 | **54.3 / 6,259**; the control had 49.9 / 254 | median within 2 |
| A follower's cores | 0.17 | 0.22 | 0.05 |
| Bytes sent for each of the log | 1.64 | 1.80 | |
| Packets that a machine dropped | 30,000 | 245,000 | |

**Followers cost users.** Beside them the surge to 100,000 a second overloaded the gateways, which carried it in the control. That is not traced. A gateway took 0.649 core and sent 238 Mbit/s, where in the control it took 0.528 core and sent 148.9.
No saved promise was lost.
On 209 hosts the lab could not check the followers' last entry, since all asked the ledger at once and it refused. The lab now asks again.

## What the data show

These are the followers' counters at second 18, before any was killed.

| Time stolen from the machine | Followers | Children | Lent, MB | Received, MB | A machine's dropped packets, whole run |
| --- | --: | --: | --: | --: | --: |
| Under 3% | 234 | 5.4 | 103 | 277 | 394,000 |
| 3 to 6% | 444 | 4.9 | 74 | 275 | 323,000 |
| 6 to 15% | 755 | 4.7 | 59 | 273 | 245,000 |
| 15 to 25% | 328 | 4.4 | 48 | 268 | 172,000 |
| Over 25% | 239 | 3.0 | 21 | 238 | 56,000 |

- **The lag was real, and no fault caused it.** The median follower was 0.9 s behind from the first second, and 0.7 s behind the foremost follower. It never became level while all were up.
- **The machines were at their limit.** While 600 followers were down, the others' median fell from 1,700 ms to 240 within seconds. It rose again as those returned.
- **A quarter of the log came by loans**: 61 MB of about 240. A follower received about 15% more than the log. It changed a parent about once a second, 8% of the stripes had none, and the deepest stripe was 5.3 followers deep.
- **The soundest machines dropped most**, about one datagram in twenty. They lent most, and a loan is a burst of up to 1 MiB, where the tunnel's queue holds 2,000 datagrams.
- Slow followers did lose children, but less than in [the model](slow-parents.md). When every parent is late, blame tells little.

So it looks like a feedback: a full tunnel makes chunks late, late chunks are borrowed, and the copies fill the tunnel. The counters fit that, and do not prove it. The earlier run recorded no loans, and had older rules.
So we cannot tell how much is due to the size, and how much to the quicker blame that came between the two.

## Damping the loans

We gave the model one tunnel for each six followers, with a short queue, and slow first packets (`84b8d1f3`). Its cost was **tuned until it failed**. At 5.5 ns a byte the median lag is 120 ms, and at 6.3 it is 1,450.
It then has the run's other marks too: loans of 29%, and 6% of the stripes without a parent. These are single runs of 600 followers at 6.3 ns.

| Variant | Lag p50 / p99, ms | Loans, in logs | Received, in logs |
| --- | --- | --: | --: |
| As in the run | 1,450 / 3,060 | 0.29 | 1.35 |
| The earlier run's waits and blame, and no closing of places | 1,330 / 2,880 | 0.26 | 1.34 |
| Followers put no child out, and a parent that was late itself is excused | 1,880 / 3,450 | 0.26 | 1.36 |
| Windows of 512 KiB | 510 / 1,280 | 0.17 | 1.18 |
| Next to no loans, and no climbing | 710 / 5,790 | 0.00 | 1.09 |
| A parent's late copy lengthens the wait, as a lender's did | 175 / 450 | 0.07 | 1.08 |
| The same, for every wait and between loans (`bc41a51b`) | 170 / 400 | 0.05 | 1.06 |
| The same, up to 1.5 s and not 0.4 | 170 / 460 | 0.04 | 1.05 |
| **Every wait grows with the bytes that came twice in the median stripe** | 150 / 390 | 0.08 | 1.09 |

The flaw was that a loan counted as needless only if it lost the race. One that won by a millisecond cost the same bytes, and looked like a success.

`bc41a51b` looked best, but one slow parent could then hold its child back. `simulate` showed it, in single runs:

| The others' lag p99, ms | No damping | `bc41a51b` | By the median stripe |
| --- | --: | --: | --: |
| A fifth slow | 207 | 332 | 233 |
| A fifth withholding | 213 | 255 | 202 |
| `followers-slow-hosts`, seeds 2 and 3 | 285, 449 on `dc7a273e` | 1,061, 5,177 | 565, 399 |

With the last, those that return in that scenario take in 20 and 22 MB/s, and 21.8 in the model. Damping moves the cliff and does not remove it: at 6.8 ns, `bc41a51b` had a median of 1,060 ms, where it was 2,120.

## What stands in the way

**The fix has not run on real machines.** Even with it, six followers leave such a machine next to nothing for catching up, so a return cannot be level in 5 s. The next run should have three on each, and record what gateways lend.
A follower that is cheaper would help most. We also suspect the transport, which after a dropped burst sends one block at a time for a second. No counter shows that.
