# Followers behind a shared tunnel

The followers' lag and their collapse were mostly the transport's doing, and not the relay's. Four small changes to the transport halve the lag in a model, and double what a full machine carries.

## What two real runs showed

Both ran 64 gateways at the peak and 20% loss, on eight-core machines for the followers, before the changes below. [A machine's tunnel](tunnelled-machines.md) is one thread. It carried about 72,000 datagrams a second each way, and dropped what was sent beyond that.

| A follower, each second | Five on a machine | The same, after a surge | Eleven on a machine |
| --- | --: | --: | --: |
| The log that it gained, MB | 8.8 | 13.0 | **3.5** |
| Chunks that came twice, MB | 0.4 | 1.3 | 1.0 |
| Chokes | 0.2 | 15 | **35** |
| Changes of parent | 0.7 | 1.9 | 1.7 |
| Parity, for each byte of payload | 0.39 | 0.48 | 0.70 |
| **A gateway:** children | 1.4 | 1.6 | 2.0 |
| Read from its disk, and lent, MB | 0.02, 0.00 | 0.7, 0.01 | 5 to 7, 0.6 to 2 |

With five, the median lag was 176 ms with room to spare. With eleven, users' median wait was 80 ms and not 51, and a gateway took 0.63 core and not 0.55. But its host also stole more (52% against 33% at the ninth decile), so not all of that is the followers'.

Real fragments are about 44 KB, so a chunk is up to 176 KB. [Earlier tuning](followers-streams.md) had a quarter of that.

## The model

[The last model](the-whole-fleet.md#damping-the-loans) had no transport, and so could show none of this. `crates/net/src/tests/fleet.rs` in `bfd578f4` runs real relays on real endpoints, with the simulator's costs for one tunnel thread and a queue of 2,000 datagrams.
It has 20 gateways, 88 or 100 followers and stolen time, and no protocol or limit on a node's processor. Untuned, it has the real runs' marks: a lag of 130 ms, 22 chokes after a surge, and 2.8 MB/s with eleven.
It is not kept, since it restates much and has no test. All figures are single runs with one seed, and like variants differ by about 0.3 MB/s.

## The transport

| Cause | Change | By itself |
| --- | --- | --- |
| A sixth of the blocks fall short. Where the round trip jitters by over 2.5 ms, the report of that came too soon to count, and the next came 120 ms later. | A block whose send has arrived with too few shards is repaired at once. | Lag p50 / p99 from 120 / 270 ms to 70 / 170. Loans fall to a fifth. |
| One dropped chunk choked the link, which then carried a fraction of its stripe for a second. Loans and a change of parent followed. | It chokes once more than a whole window is lost, and not half. | On one link that drops all for 100 ms in each second, the p99 falls from 1,130 ms to 120. |
| A dropped burst passed for [a driver that cuts sends](bugs/segmented-sends-cut-in-silence.md), so datagrams left one by one. | The first verdict brings no pause. | On that link, 2.1 sends a chunk and not 21.7. With the change above and outages of 240 ms, 1.8 and not 4.4. |
| Dropped bursts passed for loss, and brought parity. | A run of over 24 is not counted. It was 128. | With eleven, 5.3 MB/s and not 4.7. A limit of 12 gave 4.9. |

Together, after a surge with five on a machine, 4 of 100 followers are not level after 6 s, where 30 were. With eleven they gain 5.0 MB/s and not 2.8.

All four apply only to peers without priority. Among gateways the third failed two tests of links. We confined the first two on a wrong guess, that they had failed the test of a leader on a thin line.

Other rules for the choke, on a page of 600 KB over a short queue, which may take 2.4 MB:

| It chokes | The page, MB | With eleven and a slower tunnel, MB/s |
| --- | --: | --: |
| At half a window, as before | 1.9 | 1.8, without the other changes |
| When a repair has brought nothing | 7.5 | |
| When most of what is lost was repaired before | 2.8 to 3.4 | 2.0 |
| **At a whole window** | 2.3 | 2.2 |
| Never | | 1.6 |

## The relay

These have eleven on a machine, and the transport's changes. The settings are in `bfd578f4` and `3866d790`.

| Variant | MB/s | Came twice | A gateway's streams, and disk reads |
| --- | --: | --: | --- |
| **Both brakes on loans** | 5.3 | 0.9 | 3.3, 0.7 |
| Only `slack`, for loans that lost the race | 4.5 | 1.6 | 3.4, 1.7 |
| Only `copies`, as in the rows below | 5.0, 5.1 | 1.1 | 3.0 to 3.4, 0.8 |
| **No complaint of a silence after an old chunk** | 5.2 | 1.0 | 2.3, 0.2 |
| None while most stripes are old | 5.8 | 1.0 | 2.1, 0.4 |
| No climbing while behind | 5.3 | 1.1 | 3.0, 0.4 |
| Cursors that name all that is held, with a window that shrinks | 5.1 | 0.9 | 2.8, 0.7 |
| Slower blame of parents | 5.5 | 1.1 | 3.1, 0.6 |
| A first transport window of 256 KiB | 5.3 | 0.9 | 2.8, 0.5 |
| Stream windows of 704 KiB | 5.6 | 0.9 | 3.2, 0.8 |
| Stream windows of 512 KiB | 6.6 | 0.3 | 2.9, 0.3 |

- **Both brakes stay.** `slack` was deleted for an hour, since the model barely missed it. But without it the test of a leader on a thin line missed in 11 seeds of 48, and with it in 5, where 9 may. Why was not traced. The third real run lacked it.
- **We guessed that loans feed themselves.** With `copies` they are 2% of the log. Most changes of parent came from complaints: a follower that is behind gets its chunks in bursts, and complained of each pause. So laggards held every spare place, and were fed from the disk.
- **Windows of 512 KiB gain most, and are not kept.** By arithmetic they cannot carry the peak over a round trip of more than about 200 ms.
- Chunks of one fragment gave a lag of 65 / 120 ms, and of two 70 / 150. Quiet machines cut four times as many fragments, so that would multiply their messages. Four stay.

Among 20 or more, a gateway that is on duty or cannot keep up now lends nothing, and gives a child old chunks at 5.5 MB/s and not 16. That is argued from the counters above: the model's gateways have no users.
It probably has a price where half of the gateways are on duty. With 20, 60 followers that are all behind catch up at 26 to 28 MB/s, and did at 29 to 32.

## On real machines

A third run had these changes, and 297 followers with 2.25 on each two-core machine. Its hosts also stole less, so it does not isolate the changes. [Its report](the-fleet-again.md) has the totals.
Calm followers had no chokes, changed a parent 0.2 times a second and not 0.7, and got 0.2 MB/s twice and not 0.4. Gateways had 1.05 children, and lent next to nothing.

| Lag p50 / p99, ms | 237 on hosts that stole under 10% | The other 60 | Samples over 500 ms |
| --- | --- | --- | --: |
| Before the surge, with three faults | 90 / 238 | 98 / 427 | 34 |
| Those that return, for 7 s | 237 / 4,506 | 1,004 / 5,842 | 496 |
| The others meanwhile | 101 / 265 | 107 / 336 | 2 |
| The surge, and 3 s more | 209 / 1,408 | 303 / 2,590 | 582 |
| Afterwards | 85 / 165 | 93 / 6,263 | 61 |

- **The seconds are the return and the surge themselves.** Afterwards only three followers were late, on one host that stole 50%.
- On the sounder hosts the p99 of most calm seconds is 140 to 200 ms. It is about 370 in the three seconds in which a leader dies, another lies, and 30% of the followers die.
- **Followers did not make the users' tail.** Most of it was at one gateway, whose host stole 42%, and 77% in its worst second. Through the surge it lent nothing, read nothing from its disk, and its relay sent under 1 MB.
  Its socket overflowed, and 20 s later it still lacked 700,000 entries. Two gateways did much the same in the run with five.

All three had 52 to 76% of their cores stolen for as long as they stayed behind, and at most a fifth idle. The one that we looked at fetched 3 to 4 MB/s.
To see whether a fetch is slower than the log on a sound machine too, we paused one of 16 gateways for 3 s in `simulate`, with rented costs, the peak's bytes and 20% loss. It fetched 4.7 MB in the first 1.1 s, and then 21 MB/s. So it is not.
A second run paused it in another slot. A second after it resumed, the chain had a gap of 1.1 s and a takeover, and the gateways together fetched 120 MB. That was not traced. These are single runs.

## The table of targets

Single runs of `scripts/followers-table` with seed 1, in virtual time. The bad fifth ran for 5 s, and on `a684090a`, which lacks `slack`. The rest ran on `43474e4c`.

| Row | Figure | Target |
| --- | --- | --- |
| All of 60 behind | 28.4 MB/s, and 26.37 without `slack` | 26.4 |
| All of 500, or of 2,000 | not run | 26.4 |
| `all-cut-off` | level after 3.6 s | 6 |
| `common-gap`, lag p99 | 651 ms | 2,500 |
| `followers-overloaded` | **never level**, with a median lag of 3.5 s | 10 s |
| A fifth dead, slow, withholding: the others' p99 | 175, 206, 192 ms | 250 |
| A fifth complaining, and the rows of real processes | not run | |

## A follower's processor

`perf` on two of the machines with five, in cores for each follower:

| Kernel | Transport's own code | Copying | AES | Allocating | Hashing | Signatures | Erasure code | Relay | The rest | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.044, 0.102 | 0.018 | 0.015 | 0.012 | 0.010 | 0.009 | 0.008 | 0.005 | 0.001 | 0.019 | 0.13, 0.20 |

**The target of 0.05 is missed, and nothing was gained here.** The profile is flat, and the kernel alone takes that much on such machines. A calm follower receives 9,300 datagrams a second, where the log needs 7,700 of 1,200 bytes. So at most a sixth can be saved, unless datagrams grow.
