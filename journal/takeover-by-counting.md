# A takeover that rests on counting alone

## The problem

With seven witnesses and five receipts, `7de8819` took a slot over on five seals at once, or on three after a grace
period of 2 s. Five receipts prove only three honest copies when two witnesses lie, and four when one does. Cut the leader
and four honest holders off, let one holder lie to the other side, and the late path builds on a history without the
saved fragment. No node crashes and the leader is honest. It happened in three runs of three on real processes.

We had known this case, and had written it into the docs and the simulator's oracle as an exception ("all five holders
fail at once"). That was the mistake: the checks were taught to accept the loss, so 48 lost fragments in a campaign counted as a pass.

## Options

| | Witnesses, receipts, seals | Safe with two liars | Saving goes on with | Takeover with |
| --- | --- | --- | --- | --- |
| Keep the late path, set convicted seals aside | 7, 5, 3 | No: a liar need not be convicted in time | 2 down | 4 down, after 2 s |
| Drop the late path | 7, 5, 5 | Yes | 2 down | 2 down |
| More witnesses | 10, 7, 6 | Yes | 3 down | 4 down |
| One more still | 11, 7, 7 | Yes | 4 down | 4 down |

How often the running slot is hit when random gateways of 64 die at once, by the hypergeometric distribution:

| Rule | Needs a takeover: 6, 13, 21 die | Must wait: 6, 13, 21 die |
| --- | --- | --- |
| 7, 5, 5 | 1.4%, 14%, 42% | 1.4%, 14%, 42% |
| 10, 7, 6 | 0.4%, 11%, 43% | 0.02%, 2.3%, 18% |
| 11, 7, 7 | 0.03%, 3.7%, 26% | 0.03%, 3.7%, 26% |

What each rule costs, in `simulate` on gigabit lines. `0710909` chose the rule by a switch, and `a14c31e` took that out. Cells are
p50 / p99 in ms for seeds 5101 and 5102, and no run had a violation or a stall.

| Rule | Calm | 20% loss | `zone-loss`: p99 (gap) |
| --- | --- | --- | --- |
| 7, 5, 5 | 30.1 / 38.8, 30.6 / 39.0 | 34.9 / 57.6, 35.2 / 57.1 | 51.3 (27), 53.5 (30) |
| 10, 7, 6 | 30.2 / 38.9, 30.7 / 39.2 | 35.2 / 56.7, 35.3 / 56.4 | 51.8 (24), 54.8 (51) |
| 11, 7, 7 | 29.8 / 38.8, 30.3 / 38.4 | 34.2 / 55.7, 34.6 / 55.4 | 50.2 (12), 57.9 (18) |

In virtual time the three are within 2 ms of each other, when no zone is down. [On real machines](against-the-release.md) they are not: each
witness is one more copy for the busiest gateway to send.

We measured them again after the saving path was rebuilt (`5e48896`, seed 9301, one run of 4 s each, or 6 s in which a zone dies). None had a violation or a takeover.

| Rule | Calm | 20% loss | Its packets on duty | A zone dies: p99 (gap) |
| --- | --- | --- | --: | --- |
| 7, 5, 5 | 26.8 / 30.5 | 28.4 / 34.0 | 119,000 | 48.4 (27) |
| 10, 7, 6 | 27.1 / 31.0 | 28.5 / 33.5 | 113,000 | 49.0 (29) |
| 11, 7, 7 | 26.8 / 30.6 | 28.0 / 33.5 | 119,000 | 47.2 (18) |

Speed still gives no reason to change the choice.

## What we chose

10-7-6 for sets of 11 or more on new chains, and 7-5-5 elsewhere (`b2a30eb`). Existing chains cannot have more witnesses,
because their clients draw the schedule and count receipts by themselves. 11-7-7 saves through one more failure, but must wait more often
and costs another copy.

## Old openings

An opening's bytes could not change, since old clients decode them, so nothing in it says which rule made it. The two rules
differ even without late seals: a restarted seal counts now, and did not then. We thought of marking new seals with an
impossible `late_below`. A lying leader could then add one unmarked seal to have the marked ones read as late, which brings the
late path back, so that needs a majority test and an assumption about who signs seals.

Instead, on a chain of genesis 1 or 2 an opening is valid if either counting leads to its parent, and a proof is judged by
the old counting if that does. Every stored opening is then judged exactly as it was. For a new opening, the old counting is only
the new one on a subset of the seals, which the leader was free to choose anyway. Its late path needs a quorum of late seals,
which no honest node signs.

## Things that we had not foreseen

- The ledger searched 64 seeds for an epoch whose first duties do not clash with the last ones before it. With ten witnesses
  one seed in fifty does that, not one in ten, and 5 of 1,600 pairs clashed. New chains try eight seeds for each member.
- After a sign-off, a slot used to be tried with three signers among its witnesses. We raised that to R, so that its own failure would not call for
  a second sign-off. With 14 signers of 24, the first such slot was then 11 to 16 s away. Since `2bd939f` those who have not signed report
  the floor that they hold, and count as witnesses.
- A contested takeover used to wait out the grace period for all witnesses. It now waits 150 ms, and only for gateways that it hears.
  [Checking the rule](checking-the-counting-rule.md) showed that to be too short under loss, and it became 500 ms.
- After a sign-off, the only holders that were left could seal for slot 7 at the instant when the rest sealed for 6, and leader 6 opened without
  them (`losses` seed 33292). Waiting for them would let a liar block every attempt. But a seal for 7 implies one for 6, so they now give both.
