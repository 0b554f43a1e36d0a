# The inbox takes batches from the leaders of four slots

**Found by** [the audit's comparison](../audit.md#the-promises-against-the-requirements) of the promises with the requirements, which a model did. The rule is unchanged.

The requirement is that only the scheduled leader posts. Every batch is signed by the scheduled leader of the slot that it names, and the inbox refuses any other signer. What differs is the time: that slot may be the ledger's current one, the next, or one of the two before.

**It cannot be one slot.** A leader's last checkpoint comes after its slot, and a batch takes time to arrive. The ledger cannot tell a batch that was sent in turn and delayed from one that was sent late. With a window of one slot, a line that delays by over 2 s settles nothing, and
[a stop of that kind](03-backlog-never-settles.md) was a bug. The window could be narrower than four, at the cost of such lines. No width makes the sender's turn and the ledger's coincide.

**The width gives a poster no say.** A batch must continue the accepted log and end on a quorum's checkpoint, so every poster can only bring the same final log. `only_the_leader_of_the_current_slot_may_post` tests the signer and the window. Nothing new was run for this.

A second model checked the argument, and found no hole. Before the genesis time the window also lies [around the checkpoint's slot](48-restarts-before-the-start-time.md#while-the-first-leader-is-down).
