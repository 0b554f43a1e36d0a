# A plain transaction overtakes a successor whose predecessor has lost

**Found by** the model that designed [where successors wait](../where-successors-wait.md). It has not been shown on real processes.

**How it showed.** A is saved through one gateway. Its successor B and a plain P go through another. A's fragment loses, to a lie or a sign-off, and A's gateway is away for a slot. The log then had P, A, B.

**Cause.** B held its client up only until the final log had passed that slot. Otherwise P could expire for a predecessor that nobody sent again.

**Fix.** That limit is gone, and B's gateway no longer depends on A's. When a checkpoint drops the branch, it takes A from there and forwards it. It takes all earlier entries of the branch too, in their order,
since A alone could overtake those of its own connection. It uses only saved fragments, whose entries witnesses have checked.

| Option that lost | Why |
| --- | --- |
| Only drop the limit | A whole address would wait until B expired. |
| Refuse B when P goes on | A lying leader has B, and can order it later. |
| Never forward B again | B may have been promised, and is owed a second place. |

**Cost.** Such a gateway forwards up to a whole lost branch once, beyond its credit. If it restarts between the checkpoint and A's saving, it no longer has the branch. What its earlier process promised behind B then waits until A comes or B expires.

**Tests.** `nothing_overtakes_a_successor_whose_predecessor_has_lost_through_another_gateway`. The simulator no longer excuses an overtaking in runs with a lie or a sign-off.
`a_successor_whose_predecessor_stays_lost_…` asserted that P went first. It now has a predecessor that can never be ordered, and demands that P goes on a slot sooner.
