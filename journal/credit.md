# Credit, fair queues and appeals

## The problem

Four windows stood in series between a user and a saved answer, and none knew the others' state. Room was shared by count and by key, and keys are free.
In `simulate`, one client with large transactions took everyone's p99 to 1,307 ms. A censoring leader kept its whole slot.

All figures are from `simulate` on gigabit lines, with times in ms. Trials used shortened scenarios and seed 1. The transport was rebuilt during them, so
only rows within one table compare.

## What bounds it

A gateway's line carries each of its users' bytes eleven times, so a gigabit is full at about 80 Mbit/s of transactions. A hog reaches that.
In `surge` the busiest gateway needs 50 Mbit/s and its share of the relay, which is nearly as much. No signal of delay tells the two apart.

## The gateway's window

The first plan was for the leader to grant each gateway a number of bytes. But the leader cannot see the queue that matters most, on the gateway's own line.
The trip from forwarded to saved includes every queue, needs no message, and no other gateway can falsify it. So the window follows that trip, and the
leader acts on a gateway by serving it fairly: whoever sends most meets the delay. Explicit grants to each gateway were not built.

| Variant | Commit | `hog` p99; least served Mbit/s | `surge` p99 |
| --- | --- | --- | --: |
| Before | | 1,307; 52 | 84 |
| Fair queue, one window, a round judged by its quickest trip, tolerance 12 | `e88462b` | 238; 38 | 130 |
| And a window for each untrusted address, tolerance 25 | `7d51b67` | 40; 24 | 158 |

- A fair queue alone was not enough. A window that follows the delay fills the line by design, and everyone at that gateway then waits in it.
  The address's own window mended that. Its price is that one address gets 3 to 5 MB/s on any line.
- The quickest trip is the head of a burst, and hid the queue that the burst built. Windows swung between 700 KB and 2 MB.
  With the mean trip, growth by an eighth and the new transport (`038f0c4`), `surge` had 54. Tolerances of 12 and 25 differed by 1 ms there.
- A slot's base was first its quickest single trip. Under loss every round is slower than that with no queue, so it became the quickest round (`df508fc`).
- A standing queue would pass for distance in the next slot, so full windows drain at each handoff. Cutting by half at most (`16a1711`) let a model line's trip creep to 82 ms.

## When to refuse

The first rule gave a client room for 300 ms, and for 20 ms once its queue had stood for a second. A refused user tries again with a growing wait, so
that turned short stalls into seconds of retries. Now only a queue of a second refuses (`df508fc`). With that and changes to outlines and fetching,
the short `narrow-lines` went from a slow spell of 11.8 s to 2.5.

The memory of refusals was taken out and had to come back (`e84465e`), without its control loop: what was refused gets only spare credit.

## The leader's window

Under a flood of 400,000 tx/s the witnesses kept up and the relay did not. Gateways off duty fell 170,000 entries behind, and the next leader needed 1.4 s to catch up.
So they now tell the leader, which slows down while most of them do. Its window also took the gateway's law, and the estimate of distance went.

| Variant, in a flood of 1.5 s | Commit | Longest gap | Needless takeovers | Turns kept | Slow spell, s |
| --- | --- | --: | --: | --: | --: |
| The old window | `d89a341` | 1,471 | 3 | 25% | 7, to the end |
| Reports by the time since one awaited position | `51f9645` | 547 | 0 | 75% | 7 |
| By the oldest position owed; 32 KiB meanwhile | `16a1711` | 304 | 0 | 100% | 7 |
| 128 KiB meanwhile, and the memory of refusals | `e84465e` | 123 | 0 | 100% | 5.5 |

Calm `peak` and `bursty` gave the same figures with the old window and the new.

On `narrow-lines` no setting stood out from the seeds' spread. These were one-line changes to `16a1711`, and the figures are the slow spells of seeds 1 to 3:

| Gateway's step, KiB | Leader's tolerance | While the relay is late | Slow spells, s |
| --: | --: | --- | --- |
| 32 | the old window | no limit | 11.2, 4.5, 2.5 |
| 16 | 100 | 32 KiB | 4.25, 16.5, 4.75 |
| 16 | 40 | 32 KiB | 5.25, 4, 1.5 |
| 32 | 40 | 32 KiB | 12, 5, 1.5 |
| 32 | 40 | 128 KiB | 6.75, 6.25, 1.5 |
| 32 | 40 | no limit | 8.75, 4.75, 1.5 |

The step stayed at 32 KiB and the tolerance at 100. On busy virtual machines trips vary by more than 40 ms with no queue, and narrower terms would choke a sound path.

## Appeals

The first appeal carried one transaction (`b231b24`). The lab's censor gave way on that one by accident, kept its turn, and left out the rest. An appeal now carries
all that was passed over, up to 8 KiB (`39dba23`). That limit bounds what two liars can make every gateway forward, and also what a censor must give way on.

Real machines then showed a false verdict that no simulated run had: a transaction in an adopted tail looked left out until its checkpoint, and one takeover
set off the next. The saved log must now lack it (`2bd939f`).

## Results

Whole scenarios at `a211d6b`, seeds 11 to 13, or 11 alone where there is one figure. No run had a violation.

| Scenario | Target | Result |
| --- | --- | --- |
| `hog` | p99 50; 20 Mbit/s for each hog | 36, 37, 37; 23, 23, 26 |
| `surge` | p99 100 | 47 |
| `censors` | 500 for each of three censors; p99 100 | longest wait 883, 933, 905; p99 of all users 61, 74, 77 |
| `narrow-lines` | slow spell 2 s; median second's p99 60 | **missed**: 7.25, 7.25, 9; 154, 200, 186; 91% of turns kept |
| `overload`, its first 40 s | ends with its cause | **missed**: a slow spell of 18 s for a flood of 6; one needless takeover |
| `peak` for 2 s on 10 Gbit/s lines | 400,000 tx/s at a p99 of 50 | **missed**: 51 at 120,000; 106 at 160,000 |

- On narrow lines the busiest gateway's eleven copies, with their redundancy, leave it little to spare, so a backlog clears slowly. Its line also overflows
  before a window of 32 KiB steps reacts. With the leader's old window the same seeds had spells of 4.25, 6.5 and 15.5 s, and lines dropped about 40% less.
- `overload` is somewhat worse than before the saving path was rebuilt: that had a spell of 15.5 s and no needless takeover, and saved 92% of small senders'
  transactions against 84%. All of the lab's users at a gateway are one client, so they now share one queue of up to 2 s with the flood.
- At 160,000 tx/s, 78% of the slowest waits were in forwarding, all at one gateway. The likely limit is the cost of sending its copies. Both cases call for
  a busy gateway that sends one copy and lets others spread it.

## Forwarded, and ordered a turn late

The audit's [`narrow-and-far`](audit.md#held-and-never-refused) allows a transaction two whole turns. A trace of each gateway's credit showed why some needed three.

A turn saved about 175 KB, and twelve windows of 10 KB made a standing queue of 1.2 to 1.6 s at the leader. A slot then held one round, which was its quickest and so passed for distance.
No window ever narrowed. A submission could be held for all of its first turn, and then needed most of the second. A short turn, or one transaction of 128 KiB ahead of it, was enough.
Streams were not restarted unfairly, and the two gateways whose trace was read had adopted no appeal.

| Option | Why, or why not |
| --- | --- |
| Refuse what was forwarded | A leader may still order it. |
| A wider grant on far lines | It moves the overload, and leaves a takeover more to fetch. Not tried. |
| The leader serves the oldest first | Light gateways would wait behind a flood at every handoff. Not tried. |
| A cap on the trip that counts as distance | One adjustment a slot is too slow, and with trips of over 2 s no round ends. Not tried. |
| Refuse a trip before the first turn ends | Chosen. The second turn is then to spare. |
| A credit of at most what is saved in 0.8 s | Chosen. Every answer applies it, and a takeover's wait does not count. |

Each row adds to the one above. The machine's load average was 19 to 43, apart from the first run's.

| Variant | Commit | Findings, by seed | With 24 gateways, seed 9113 |
| --- | --- | --- | --: |
| Before | `e66ff22` | 9101: 980, and 4 with the trace | 3,872 |
| Refuse a trip early, and count a turn that grew for half a second | `920afa2` | 9101: 8 | |
| The limit of 0.8 s | `b035daa` | not run alone | |
| Appeals count apart, and at most three credits are in flight | `ef9afe3` | 9101, 9111, 9112: 0 | 19 |
| Two credits if it is under 32 KiB, and otherwise as before | `5b3eae6` | 9101: 2 | |
| Refuse before new room is given out | `f8bb746`, run as `586f4b9` | 9101, 9114 to 9117: 0 | 9 |

The log took 15,800 to 16,800 entries in the last row's runs, against 16,800 and 17,300 before. `throttled-flood` and `throttled-handoffs` passed with seed 9101.

- Most of the 980 followed a turn that a takeover cut short. The audit counts one of 0.75 s, and gateways counted only one of a second.
- The 8 were all at one gateway, just after a turn that ordered 128 KiB. Clients within their shares could follow such a transaction, and the leader's even service then passed their stream over.
- The 2 followed a takeover, whose first answer freed a gateway's credit and showed the new slot at once. Held submissions were released before the overdue ones were refused.
  A test shows that order to be wrong. The run had no trace to prove it the cause.
- It was a wrong guess that three credits would leave other lines alone. A pause closes any credit to 32 KiB, so it changed the short `narrow-lines`: over seeds 1 to 12 the mean slow spell went from 1.96 to 2.08 s.
  With `5b3eae6`, four of six seeds gave the earlier figures exactly, and the other two were no slower.

These are shortened runs of `simulate`, with seed 1 and then seed 2. The change of the handoff in `0302d4b` came in between, so `censors` and `hog` compare with `e66ff22`, and the others with `0302d4b`.

| Scenario | Before | After (`586f4b9`) |
| --- | --- | --- |
| `censors`: longest wait | 844 | 848 |
| `hog`: p99; least served Mbit/s | 41.5; 38.7 | 41.1; 38.4 |
| `overload`: slow spell, s; refused | 7.25, 7.25; 509, 0 | the same |
| `narrow-lines`: slow spell, s | 2, 1.5 | 2.25, 1.5 |

**What is left.** Windows start at what the line allows, and 24 of them are more than a turn. All 9 findings with 24 gateways were sent in the first 3.1 s, and a larger set will have more.
A first window that is a share of the leader's would mend that, at a cost to a lone gateway's surge. Nor does anything bound many gateways that each forward 128 KiB at once. That needs grants from the leader.
