# One failure detector, and leaders that step aside

## The problem

Two faults pulled against each other. A sound leader 150 ms away was taken for dead in three turns of four on real processes. And a
leader that was alive but weak kept its whole turn: `weak-leaders` had a p99 of 3,711 ms. One function of 97 lines held the timers, two
backoffs, the choice of the next slot and the sign-off, so neither could be changed alone.

All figures below are from `simulate` with gigabit lines, one run each, in ms. The transport and the batching changed on the same
day, and each commit was measured before it was rebased over some of that work. So the figures of different tables do not compare.

## Distance

A leader's signs of life come in a stream, and distance delays a stream without thinning it. The only break was at the handoff: the
closing travelled to the far successor, which waited 38 ms, and its first word travelled back.

| Option | |
| --- | --- |
| A longer patience | Adds its whole length to every real failover. Not built. |
| Add the leader's round trip | Needs an estimate that a liar can inflate, and slows failover from far leaders. Not built. |
| The successor speaks from 200 ms before its slot (built) | No estimate, and about ten messages to each gateway in a slot |

The round of wishes had the same flaw, since a far gateway's wish comes a round trip late. A gateway keeps time by what it hears, so its clock
seems behind by just that much, and the round now waits that much longer for it, up to 300 ms.

## Loss

The patience used to grow only after a wrong takeover. It is now the longest silence that a leader has ended in the last few seconds, plus one beat, from 70 to
320 ms. That is no feedback loop: the patience has no effect on the silences. It replaces the count of false alarms, and leaves one backoff, for attempts.
The three limits for a leader that is heard became one, so a quiet chain now bears a leader that orders nothing for 0.7 s, not 0.3 s.
Appeals deal with a leader that leaves out single transactions.

| Seed 1 | `e650e52` | `377e78e` |
| --- | --- | --- |
| 16 gateways, one zone 150 ms away, 12 turns: takeovers, turns kept | 2, 92% | 0, 100% |
| 24 gateways, three failed leaders: longest gap | 126 | 102 |
| 32 gateways, four witnesses and the leader die: that second's p99 | 199 | 167 |
| 24 gateways, five stutter: p99 | 52.6 | 48.9 |

These changes were measured together, not one by one.

## Who says that a leader is weak

| Option | |
| --- | --- |
| A quorum passes over a leader whose saves are slow | Slow saves also come from distance, witnesses and users, so sound leaders would lose turns. Not built. |
| The leader judges its own saves | The same, and users suffer before it knows. Not built. |
| Each gateway judges its own timers and line (built) | It knows before its turn, and nobody else has a say |

A weak leader that lies about it keeps its turn, as any liar can. Lateness is compared with the median gateway's, so that a crowded host under all of them makes nobody decline.

Declining alone did not mend `weak-leaders`, because a twelfth of the users are on the two weak gateways.

| `weak-leaders`, seed 1 | Commit | Run, s | p99 |
| --- | --- | --: | --: |
| It declines, and does not relay or collect | `4de7af0` with `NO_THIN=1` | 12 | 2,843 |
| It also sends no copies to the witnesses | `4de7af0` | 12 | 416 |
| It also posts no batch for the turn that it declined | `364dd29` | 30 | 37.6 |

Keeping stuttering witnesses from collecting and passing on took the p99 of the 24 gateways above from 50.2 to 48.8 (`4de7af0`, with and without `NO_WEAK` and `NO_PASS`).

## What went wrong

- **The transport was blamed for the last step.** A weak gateway measured its line of 20 Mbit/s as 2.8. But the trouble began exactly one slot after its declined
  turn: it was posting a batch to the ledger, on a stream that the line's budget does not see.
- **A leader whose line collapses during its turn does not close early.** The line takes about 0.3 s to measure, and the others have taken over by then. The early close serves
  a gateway that learns of its weakness after it was armed.
- **The bound for an ample line had no margin.** It was 200 Mbit/s, and a line of 250 measured 199.8 in the surge of `narrow-lines`. It is now 160.
- **A leader could make all gateways write to all**, by declining and relenting again and again. Its first word now stands for its slot.

## The whole scenarios

No run had a violation or a needless takeover, and each kept all its sound turns.

| Scenario | Commit | Result | Target |
| --- | --- | --- | --- |
| `peak`, one zone 150 ms away, 12 s | `1d52353` | no takeover | none |
| `peak` at 20% loss, 10 s | `831c058` | no takeover | none |
| `bursty`, 6 s | `364dd29` | no takeover | none |
| `weak-leaders`, two seeds | `364dd29` | p99 37.6, 36.5 | 50 |
| `weak-leaders`, seed 3 | `c3ce8dd` | p99 1,024 | 50 |
| `uneven`, 20 s | `364dd29` | p99 55.3 | 50 |
| `failover`, two seeds | `1d52353`, `364dd29` | gaps 116, 117; spells 0.5 s | 120, 0.5 s |
| `witnesses-die`, two seeds | `1d52353`, `364dd29` | gaps 60, 34; spells 0.5 s | 120, 0.5 s |
| `blackout` | `1d52353` | gap 6,301; spell 6.75 s | 6,000, 7 s |

**`weak-leaders` missed in one seed of seven**, until [leaders tried their lines](#trying-the-line). Seeds 4 to 7 ran for 8 s only, and passed over both weak leaders. In seed 3 one gateway's line was not yet found full when its
turn came. It led, declined 0.4 s later, and the trouble lasted 2.5 s. A gateway learns its line's rate only by filling it. An operator can state the rate, and a probe before each
turn would find it. Ordering nothing more once it had a successor (`63cb269`) took the p99 of an 8 s run from 1,143 to 1,118, and was dropped.

**`uneven` misses.** Half of the slowest waits are spent at the user's own gateway, which can be frozen for 20 ms on the way in and again on the way out. No choice of leader helps there.

**`blackout` missed.** With eight seconds of history the gap is 4,221, of which 4,000 is the outage. The other 2 s go to replaying a minute of ids on one thread. The simulator
charges 1,680 ns an entry for that, the cost of decoding it and adding it to the log. Decoding and filing an id took 240 to 290 ns on the development machine, without the
disk's reads, so the charge may be too high. The replay now runs on all cores, with the same charge. In 74 s of seed 1 that took the gap from 6,305 to 4,700 and the spell
from 6.75 s to 5. Leaving out expired ids would have spared a sixth of the work, and was not built.

## Trying the line

A leader that finds its line thin by leading stops saving for 0.4 to 0.9 s, and a p99 over 30 s has room for 0.3 s. So it must know before its turn.

| Option | Commit | Throttled leaders that led |
| --- | --- | --- |
| Wait until the line has run full | `918125a` | 1 of 6, with a p99 of 610 over 10 s |
| Fill the line for 0.2 s before each turn | not built | It would send 3 MB each time, to gateways that are about to be on duty. |
| A burst between two empty pings | `79de195` | 3 of 8 |
| An empty ping and two long ones (built) | `ef6c9f3` | 0 of 12 |

The seeds differ between the rows. The first try missed a line that was full already and dropped the pings, and one whose budget held the burst back while
the empty ping passed it. The second times the burst itself, and takes a lost ping for a slow one.

A trial is 200 KB at most, and three gateways make one in each slot. Sound lines had 121 trials, in `hog`, `narrow-lines`, `bursty` and `peak` at 20% loss.
One failed, its repeat passed, and nobody declined.
