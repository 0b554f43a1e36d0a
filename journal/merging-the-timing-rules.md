# Which of the new timing rules broke three tests?

## The problem

Rules for [slow leaders](mixed-troubles.md), for [nodes off duty](off-duty.md) and for a fast log came in within one hour. Each had passed the tests nearest to it. Together they failed three, and each author suspected a different rule.
Limiting the quick replacement of a leader (`0966cefd`) was the first guess for the floods, and changed nothing: the same four seeds failed.

## The trial

`f0662ac0` has a switch for each of thirteen rules, as in `OFF=pace,sus`. With one build, the failing seeds ran under each in a minute.

| Switched off | Floods with a needless takeover, of seeds 10, 14 and 33 | Lag while 25 of 64 die, against 90 ms | Large transactions on slow lines |
| --- | --: | --- | --- |
| Nothing | 3 | 140 | A takeover in seed 4 |
| All thirteen | 0 | passes | |
| The usual pace does not fade during pauses (`0f9a013b`) | **0** | | |
| The usual pace altogether | 0 | 140, with two more rules off | |
| Lasting suspicion; copies that yield to the relay; declining on a backlog | 3 each | | |
| Gateways compare headers less often (`443469bf`) | | **passes** | **passes** |
| Quick replacement, lasting suspicion and the reset of the backoff | | passes | |
| The prompt checkpoint; the takeover's fetching | | 140 each | |

## What went

- **The pace fades again.** A full line also saves in lumps, so a window that never forgets its pace during pauses keeps a flood's queue. Slow disks lose some of their gain, which we have not measured again.
- **Gateways compare headers ten times a second again.** Doing it less had gained nothing in a whole run. We do not know why it matters to those two tests. It may only move their draws, since each has few seeds and another switch passes one of them too.
  A run of the slow lines with slightly different settings had no takeover either way. So a sound leader on a line of 10 Mbit/s can probably still be deposed now and then, which is a known issue.
- **Lone datagrams are no longer merged**, [which the lab's lines had misread](off-duty.md).

## The second round

With those gone, the test of a leader on a thin line failed: 13 of 48 seeds missed, where 9 may. It had passed just before, so it had been near its limit. `7a7c40ec` has the switches again.

| Switched off, beside declining on a backlog | Seeds that miss |
| --- | --: |
| Nothing more | 13 |
| The usual pace, and larger fragments behind slow disks | 13 |
| Quick replacement, lasting suspicion, the backoff's reset, and telling of a mute line | 13 |
| Copies that yield to the relay | 13 |
| **The prompt checkpoint** | **5** |

- **The prompt checkpoint went.** It was meant for the first checkpoint after a takeover. But these runs have no takeover, so its test for one must hold after other handoffs too, and all gateways then sync and vote at once. That reading was not traced. The earlier rule is back: only a slot's first eight fragments are voted on at once.
- **Declining on a backlog went too.** It changed nothing here, [made a gateway with a stated line decline for good](bugs/a-stated-line-declines-for-good.md), and its gain on a line of 80 Mbit/s came from two seeds.

Two seeded tests failed in that round as well. One counted openings for sign-offs, which [its second reader](second-reading-of-retired-rules-and-handoffs.md) had found wrong, and now counts the ledger's sign-offs as that reader's own runs do.
The other met the successor that is held for too long. A successor now waits beyond its half second only for a predecessor that waits for send window.

Taking those out moved two tests that are expected to fail.

- The gateway that missed a leap was late in none of its 24 seeds. It is in one of 96, so the test has that many.
- Large transactions on lines of 10 Mbit/s stopped saving altogether in the test's one seed. Over 96 seeds, `f35243aa` and this code each did so once, with takeovers in over 90 of the runs. So it is the known fault's worse form, and the test now names both.

The unit test of the usual pace covered four seconds of slow disks. With the fading pace it holds for one, so it now covers 0.8, and the old form is expected to fail. A second reader found the test of large transactions looser: it would not notice if such stops became common.

## In turn, before these rules went

`f35243aa` and `4ccb36ad` took turns on 32 threads **without IFMA**, with seeds 83001 to 83003. No run had a violation. Cells are p50 / p99 in ms.

| | `f35243aa` | `4ccb36ad` | Processor s for a million |
| --- | --- | --- | --- |
| `lan` (*) | 5.7 / 25, 5.5 / 19, 6.0 / 19 | 5.1 / 8.8, 5.1 / 9.1, 5.8 / 11.2 | 322 to 324; 306 to 307 |
| `peak` at 20% loss, data in memory | 1,102 with 20,483 unsaved, 73 / 179, 62 / 125 | 65 / 145, 53 / 115, 72 / 190 | 719 to 768; 689 to 719 |
| `mixed-rush` | 42 / 1,982, 44 / 4,915, 37 / 864 | 36 / 2,077, 35 / 2,744, 33 / 909 | 540 to 571; 545 to 555 |
| Its p99.9 | 4,833, 7,127, 942 | **9,142, 8,946, 2,884**, with 18, 51 and 0 refused | |

(*) Only the newer lab gives its clients cores of their own, and that is the whole gain in the p99.

So the far tail of `mixed-rush` was worse with all of those rules in. We do not know which of them did that.

## In turn, after they went

`9f9aa35b` ran the same way with seeds 84001 to 84003, again without IFMA and with no violation.

| | `f35243aa` | `9f9aa35b` | Processor s for a million |
| --- | --- | --- | --- |
| `lan` (*) | 5.0 / 15, 5.0 / 16, 5.3 / 22 | 5.3 / 9.5, 4.8 / 8.1, 4.4 / 7.8 | 312 to 318; 298 to 308 |
| `peak` at 20% loss, data in memory | 901 with 15,767 unsaved, 58 / 124, 67 / 144 | 69 / 150, 61 / 136, 50 / 104 | 713 to 758; 716 to 726 |
| `mixed-rush` | 36 / 975, 41 / 854, 38 / 1,155 | 35 / 1,053, 38 / **4,669**, 34 / 711 | 528 to 547; 535 to 562 |
| Its p99.9 | 3,777, 893, 8,716 with 55 unsaved | 6,816, 6,554 with 40 unsaved, 752 | |

Both times the older build collapsed in the machine's very first run of `peak`, which may be an effect of order. Apart from that, **three runs show no gain under loss or mixed troubles**.
