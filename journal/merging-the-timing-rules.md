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
