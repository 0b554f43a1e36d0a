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
| Also vote out when a replica is told to stop | Not built. It gains only within the 30 s, and nothing after a crash. |

Silence is what no replica has heard. By the leader's ears alone, one broken path would take a sound replica's vote.

## What it costs, and the bound

A replica that is cut off for over 30 s, and comes back only after a member has stopped, cannot stand in for that one. Before, it could if its process had run all the while.
Starting the member anywhere, on an empty disk, ends the wait.

If a replica dies and a second restarts before the vote, the ledger still waits (`cases/settlement-stops-when-a-replica-restarts-beside-a-dead-one`). The two may have committed a block
alone, and the second may be back on an older disk. The third sees the same in both runs, so no rule that bears an old disk can go on. A shorter silence only narrows that window, and widens the first.
