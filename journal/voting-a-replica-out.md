# Voting a silent replica out

## The problem

A replica [never trusts its own disk](ledger.md), so it starts only on the word of all the others, or of a majority that runs without it. With one of three dead, a restart of a second
stopped settlement until the first was back, however long it had been dead.

## The design

Since `df6ee954`, a bare majority that has heard nothing of the rest for 30 s commits a membership whose only quorum is all of its own. Each member then holds all that is committed,
and the highest vote that has led, so a replica that starts needs only one running member's word. The options were argued, and only this one was built.

| Option | Verdict |
| --- | --- |
| Remove the silent from the voters | Right for three. Of five it leaves three voters with a quorum of two, and two lost disks, a minority, could then lose a block. |
| One set for each member, as a joint membership (chosen) | The same disks sync each entry as before. |
| Let the silent one back in one step, as the library would | It and one member could commit that step, while the third still takes its own word for enough. So the way back has a step that needs every member. |
| A pact in memory, beside Raft | It needs an order of its own for promises and releases, which the log already gives. |
| Believe a membership that is only on a disk, so that both can restart together | Two old disks would then fork the ledger. Today they wait. |

Silence is what no replica has heard. By the leader's ears alone, one broken path would take a sound replica's vote.

## At an orderly stop

I first judged that a vote at a stop gains only within the 30 s. That was wrong: it is also the one moment at which the majority knows who will be missing.
Since `0c2b5e30` a membership is "a majority, with these *bound* replicas in it". A long silence binds all of the bare majority. A replica that is told to stop has only the others bound,
so it can restart on their word, and a returning replica can stand in for it. A replica is released by an entry that still needs it.

- The others stay bound through every step. Going by way of the plain majority would have left a stop that is cut short worse off than a crash.
- A bound replica's word had been enough by itself. But a leader out of the starter's reach may hold its forgotten acknowledgement of an entry behind a release, and would count that once the quorum is wide.
  So that leader must answer too. This hole was found by argument, and no run has shown it.
- Of five, "two of the three, and a majority" would let a voted-out replica stand in after a crash too. It is unsafe: one out of reach can then be elected on a forgotten vote.

## What it costs, and the bound

A replica that is cut off for over 30 s, and comes back only after a member has crashed or been cut off, cannot stand in for that one. In 0.3.0 it could, if its process had run all the while.
Starting the member anywhere, on an empty disk, ends the wait.

No rule has both that and the restart. Let A and B have voted C out, and let C be allowed to stand in for B:

1. C is dead. A crashes, and starts on an empty disk. It should go on with B.
2. B is cut off. C returns, and settles a block with A. C is cut off, A starts on an empty disk, and B returns. They must wait.

A and B see the same in both. A lease would part the two: B's word counts for a while after it last heard A, and A takes C only after that. But a machine that is paused with its clock would then fork the ledger, so it was not built.
Of the two abilities the restart was kept. It follows one lasting fault, while the other needs a cut of over 30 s, a second fault during it, and no restart of C.

If a replica dies and a second restarts before the vote, the ledger still waits (`testing/cases/ledger/settlement-stops-when-a-replica-restarts-beside-a-dead-one`). The two may have committed a block
alone, and the second may be back on an older disk. The third sees the same in both runs, so no rule that bears an old disk can go on. A shorter silence only narrows that window, and widens the first.
