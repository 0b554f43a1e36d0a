# A replica that restarts beside a dead one stops settlement

**Found by** the design of [rejoining](ledger.md#a-voter-that-forgets), and shown on real processes by an independent test. Models did both. It is open: with three replicas no safe rule exists.

**How it shows.** B is dead, and A restarts on its own disk. A and C are a majority, but A waits to hear from B.

**Why no rule is as safe.** The ledger promises that one old or empty disk undoes no block. Take two runs that are the same up to a moment t, at which A's disk is copied.

1. B dies at t, and A crashes. C gets nothing more. Later A starts.
2. C is cut off at t. A and B settle and serve another block. Then B is cut off, and A starts on the copy. C is in reach again.

A has the same disk in both, C has the same memory and disk, and B is silent. Any rule that lets A and C sign the next height in the first run does so in the second, where that height is signed already. Only one disk was rolled back there. So a rule must wait in the first run too.

A lease does not help, since in the second run the block was served before A started. Nor does a mark of a clean stop, since the copy can be taken after one. Having C confirm each block would, but then one dead replica stops the ledger with no restart at all.
What remains is a counter that no copy can roll back, which is hardware that the replicas do not have, or an operator's word that B knows nothing more. The manual gives that word as starting B elsewhere on an empty folder.

**What the proof does not cover.** With five replicas and one dead, the other three include a member of every majority that the starting one has forgotten. A safe rule may exist there. It needs start counters in every Raft message, so that a vote from before the start
counts no more. It was not built, so five replicas wait too.

**Test.** `cases/settlement-stops-when-a-replica-restarts-beside-a-dead-one` is expected to fail. `an_old_disk_that_nobody_in_reach_can_expose_undoes_no_block` plays the second run.
