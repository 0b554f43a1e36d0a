# E10: the chain waits when five of a slot's ten witnesses die

**Found by** the project's own runs of `many-down`, and shown on real processes by `testing/cases/saving/chain-waits-when-five-witnesses-die`. It stays open, since no fix is possible.

**Why.** The requirements count a fragment as saved once five nodes other than its signer store it, and then demand it at its position. Take two runs in which the leader and five witnesses stop at the same moment.

- In one, those five have just stored a fragment that nobody else has heard of.
- In the other, the leader never sent it.

Every node that is left sees the same in both. In the first it may order nothing else at that position, and it cannot order the fragment. So it must wait in the second too.
A leader that is up changes nothing, since it may have lied. With seven witnesses the same holds for three: they and two liars that deny it are five receipts, and a user may hold them.

## What was considered

| Idea | Why not |
| --- | --- |
| More witnesses | Five dead ones can still be the five holders, and five of a larger number die more often. |
| Count only what has seven or more receipts | 11 witnesses with 8 receipts would bear five deaths, but lose fragments with five honest copies. The requirements forbid that. |
| Go on after a timer | 0.1.0 did, and [lost saved promises](../takeover-by-counting.md) in a partition. |
| Let a leader close its slot with the quorum's votes in place of receipts | It helps only while the leader lives, and a lying leader could close below a saved fragment that the dead hold. |
| Send to fewer witnesses at a time | Then one slow witness stops saving, and those few can still die together. |

The wait ends as soon as one of the five is back with its disk, or operators sign off. The case stays on the list of expected failures.

A second model checked this argument. Skipping the position is no way out either, since the fragment must settle there.
