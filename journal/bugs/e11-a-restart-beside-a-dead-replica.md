# A replica that restarts beside a dead one stops settlement

**Found by** the design of [rejoining](../ledger.md#a-voter-that-forgets), and shown on real processes by an independent test. Models did both. It is fixed for five replicas with one dead. With three it is open, and no safe rule exists. A second model checked that argument, and found no hole.

**How it shows.** B is dead, and A restarts on its own disk. A and C are a majority, but A waits to hear from B.

**Why no rule is as safe.** The ledger promises that one old or empty disk undoes no block. Take two runs that are the same up to a moment t, at which A's disk is copied.

1. B dies at t, and A crashes. C gets nothing more. Later A starts.
2. C is cut off at t. A and B settle and serve another block. Then B is cut off, and A starts on the copy. C is in reach again.

A has the same disk in both, C has the same memory and disk, and B is silent. Any rule that lets A and C sign the next height in the first run does so in the second, where that height is signed already. Only one disk was rolled back there. So a rule must wait in the first run too.

A lease does not help, since in the second run the block was served before A started. Nor does a mark of a clean stop, since the copy can be taken after one. Having C confirm each block would, but then one dead replica stops the ledger with no restart at all.
What remains is a counter that no copy can roll back, which is hardware that the replicas do not have, or an operator's word that B knows nothing more. The manual gives that word as starting B elsewhere on an empty folder.

**A second look** tried to build that counter from what a machine has. The two runs differ only outside A's folder, so the evidence has to lie there. Each option was worked through on paper, and none was built.

| Evidence that the folder is the latest | A run in which it lies |
| --- | --- |
| The journal's inode and change time, which a file copy does not keep | A snapshot of the volume keeps both. |
| A count of the journal's writes in the kernel's memory, such as `/dev/shm`, which outlasts a crash of the process | A's process dies. As the manual advises, A is started on another machine, where it settles a block with B. It is then moved back, and folder and count agree. A machine's snapshot with its memory does the same. |
| The journal is as long as C last saw it | C was cut off at t in the second run. |
| A was down too briefly for a block to be made | Only A's clock can say so, and a restored machine has an old one. C's silence bounds it, but only if no block is served until that much later, which would delay every block while C is down. |

Each of these would pass the case, and would fork the ledger after one rolled-back disk and two faults of the network. A wait can be ended by an operator, and a fork cannot.

**Test.** `testing/cases/ledger/settlement-stops-when-a-replica-restarts-beside-a-dead-one` is expected to fail. `an_old_disk_that_nobody_in_reach_can_expose_undoes_no_block` plays the second run.

## Five replicas

**Fix.** If some replica is silent, the starting one, A, asks the leader to commit an empty entry E. A takes no part in that. It then copies the highest log and vote, as before, and these include E.

**Why it is as safe.** E was made after A's start, and a majority Q without A holds it. Every other majority shares a member with Q.

- *A forgotten acknowledgement.* Its leader was elected before the start, so E's leader is that one or a later one. The entry is then before E in the log that A copies, or can never be committed.
- *A forgotten vote.* Its candidate asked before E was made, so its log is below E, and it needs a member of Q. If that one voted before it took E, E's leader is at least as high, and A adopts that vote. If it took E first, it refuses.
- *Later starts.* Each member of Q gets E back before it votes again, by either rule.

So A is as a voter that only crashed, whatever its disk and any other starting one's has. No clock and no count of starts comes into it. With three replicas Q is both others, and nothing changes.
The same goes for two dead of five, or for a power cut of all after which one stays away. They look like two old disks beside a silent third holder.

One thing did rest on every replica hearing of a start: a leader stops counting that replica's copies of pieces. The silent one could lead again with an old count. So a count holds for one term only, and a new leader lists the holders afresh.

| Tried on paper | Fails because |
| --- | --- |
| hear three of the four | A silent candidate can hold the forgotten vote, and get its third later. |
| a candidate asks its voters twice | Two restarts in a row each forget one round. |
| adopt a term above every trial vote | The bound has to grow with each restart, and each step costs an election. |
| start counters in every message | It was the earlier guess, and is not needed: Raft's own check of the log does that work. |

**A regression.** An independent test of this fix, which a model ran, restarted four followers together, one a moment late. The first three asked for an entry that needed themselves, and waited 30 s for it.
A replica goes on asking everyone while that call is out, and the call ends with the leader's majority. See `a_replica_that_has_asked_for_an_entry_rejoins_once_all_have_answered` and `testing/cases/ledger/four-followers-restarted-together-stop-settlement-for-30-s`.

**Cost.** One empty entry for each such start, and a message between replicas.

**Tests.** In `crates/ledger/tests/ledger/rejoining.rs`, `four_of_five_can_restart_and_lose_their_disks_in_turn_while_one_is_dead` and `one_of_five_waits_for_all_the_others_unless_they_commit_without_it` were seen to fail without the fix.
`two_old_disks_of_five_undo_no_block_while_its_third_holder_is_silent` passes with and without it. These replace a test that demanded the wait. No test plays a vote that is still on its way, or the old count of copies.
The case is `settlement-stops-when-one-of-five-restarts-beside-a-dead-one`.

**A second reader,** a model, upheld the bound for a crash within 30 s, with one more step. Gateways could keep a note that the dead replica is behind, but the ledger must also work with no gateway in reach.

It refuted the bound for both survivors restarting together after a vote-out, on paper. Let each write on its disk that its binding is committed, and let starting replicas go on if a majority's disks say so with no later release.
At most a minority's disks are old, so one of those is current, and it was in every quorum. An empty disk would wait as today. Two old backups that are restored while the third is silent would fork, where today they wait.

## Restarting together

`f3a2cbda` built that rule, and it was [taken out again](snapshots-fork-the-ledger.md) after 0.5.0. The note is the file `bound`. It holds its own inode, birth time and reserve, as a gateway's mark does, so two restored backups still wait, and the test that demands that is unchanged.
That evidence only adds waits: safety for a minority of old disks rests on the count alone.

**Cost.** Volume snapshots of all of a bare majority, restored while the rest are silent, can fork the ledger where it used to wait. That is a rollback of a majority.

**What is left.** If one is stopped in order and the other then stops too, only the second is bound, and its disk alone could be the old one. They wait. So does a crash within the 30 s, for which the bound above stands.

**Test.** `a_bare_majority_can_restart_together_unless_one_of_its_disks_is_a_snapshot`, with three and five replicas. It then rolls a minority back with their notes intact, and demands the wait.
