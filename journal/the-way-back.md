# Pooling the way back

## Problem

At the peak, receipts are 28,000 messages a second and aggregators' answers 15,000: two fifths of all. Each gateway has two aggregators, so in effect every witness is one, and gets every receipt.
One aggregator for each of four zones needs about 15,000 and 7,400. The way back cannot take less than one leg between cities, 6 ms, and takes about 9.

## One aggregator in each zone: dropped (`170e123a`, `cfbad9a8`)

- The leader names the witness in the gateway's zone whose last receipt came first. So a slow or dead one loses the job within a round trip.
- A second witness would need the receipts too, which is most of the cost. The leader has them anyway, so it stands in. A gateway whose answer is a third later than usual reminds it.
- The leader then answers beside that aggregator for 400 ms, and avoids one that has been late for three gateways.

Simulated, with 64 gateways at 40,000 a second for 4 s, and one seed a row. Cells are p50 / p99 in ms, and processor seconds for a million.

| | Two, as they are | One | One, with no reminders | The quickest and its neighbour |
| --- | --- | --- | --- | --- |
| Calm | 31.4 / 38.0, 373 | 31.7 / 38.4, 358 | 31.7 / 38.4, 357 | 31.4 / 38.0, 373 |
| 20% loss | 33.4 / 42.2, 414 | 33.8 / 42.8, 402 | 33.8 / 42.8, 400 | 33.5 / 42.1, 414 |
| `uneven` | 34.9 / 53.9, 384 | 35.5 / 55.3, 374 | 35.3 / 55.0, 373 | 35.1 / 54.9, 383 |
| Calm, `tunnelled` | 36.6 / 46.2, 413 | 36.9 / 46.6, 398 | | 36.6 / 46.1, 413 |
| 20% loss, `tunnelled` | 40.4 / 51.6, 478 | 41.1 / 52.5, 462 | | 40.6 / 51.1, 477 |

Real processes ran `peak` on disk for 6 s, on 32 cores without IFMA, which that load saturates. Every run took about 640 processor seconds for a million, but the last.

| Seed | Before both changes (`0d8a1391`) | Two (`1ab16445`, `TW_X=second,own`) | One (`1ab16445`) |
| --- | --- | --- | --- |
| 561 | 371 / 6,210 | 63 / 193 | 60 / 169 |
| 562 | 68 / 212 | 69 / 192 | 59 / 187 |
| 563 | 68 / 191 | 4,899 / unsaved, with 25% stolen by the host | 70 / 253 |

So one aggregator saves 3 to 4% of the work, and costs half a millisecond or more at p99 in the simulator. Real runs do not tell them apart. It also failed three fault tests, which pass with the second aggregator and with witnesses collecting for their own users:

| Test | Failure |
| --- | --- |
| `a_takeover_keeps_to_its_wait_and_its_packets` | A p99 of 96.5 ms, against a ceiling of 88. It had 83 without reminders, so this may be its draw. |
| `successors_that_expire_or_come_first_cost_no_leader_its_turn` | Two answers were later than its limit. |
| `the_saved_branch_beats_a_longer_one_though_a_holder_seals_seconds_late` | No run reached the case that it is about. |

We did not trace these. **Our wrong guess** was that reminders would do the second aggregator's job. One reaches the leader about 15 ms after the answer was due, and most delays are over by then, so they won nothing in any row.
No run had an aggregator that lies, which is what they would be for. Naming the quickest witness won nothing either.

Try it again on separate machines whose witnesses are short of processor time. By count it spares a witness over a quarter of its messages, and a user's gateway half of its answers.

## On a LAN, witnesses collect for their own users: kept

The leader collected for all, on a loop that is nearly full. With seven witnesses, each now gets the others' receipts and answers its own users. That is 49 receipts for a fragment, in place of 7 receipts and 7 answers. Larger sets are unchanged, and were not tried.

| `lan` (`1ab16445`) | The leader collects | Each witness does (`TW_X=direct`) |
| --- | --- | --- |
| Simulated | 7.7 / 10.0, 159 | 6.6 / 8.8, 176 |
| On disk, seed 561 | 6.0 / 25.3, 282 | 5.2 / 17.3, 301 |
| 562 | 6.2 / 27.1, 288 | 5.4 / 22.8, 298 |
| 563 | 6.1 / 24.3, 296 | 13.4 / 34.6, 275, with 17% stolen by the host |

It takes 0.8 ms off the median for about 5% more work. `capacity` was not run, and may lose by that work.

## What a gateway off duty costs

This is `scripts/profile` with 32 gateways at 100 transactions a second and 20% loss, on four busy cores with IFMA, in the `dev` profile (`817bd391`). One off duty took 66 thousandths of a core.

| Thread | Thousandths of a core | For |
| --- | --: | --- |
| The loop | 27 | Heartbeats, presences, its users' answers, and its own timers |
| Receiving | 18 | Mostly the relay, which brings 270 kB/s |
| The API's | 13 | Seven calls to the ledger a second |
| The rest | 8 | |

All checks of gateways' signatures took 3, and all system calls for UDP 4. So heartbeats without signatures, or fewer checks of receipts, could save 5% at most, and neither was built. No function stands out in the loop.
The gateway had 1,155 context switches a second for 157 messages, which is where we would look next. Heartbeats, presences and header gossip are unchanged.
