# Restored snapshots forked the ledger

**Found by** a model's reading of 0.5.0, and shown by a test in `c446b2f9`.

**How it showed.** One of three replicas was voted out, and the other two had their volumes snapshotted. Later all three ran and served more blocks. The two were then restored while the third was silent. They started at once, and signed another block 320.

**Cause.** Each disk had a note that its replica was in every quorum, and [a majority of such notes](e11-a-restart-beside-a-dead-replica.md#restarting-together) ended the wait. The note was tied to its inode, which exposes a copied folder but not a snapshot. The rule assumed that at most a minority's disks are old, but operators restore all that a disaster took.

**Fix.** The notes are gone, and [a command](../when-a-replica-may-go-on.md#the-command) ends the wait. A file `bound` that 0.5.0 has left is ignored. Upgraded replicas never claim a note, so the fork needs a majority that still runs 0.5.0.

**Cost.** A bare majority that restarts together waits for a person or for the rest.

**Test.** `snapshots_of_a_bare_majority_undo_no_block_while_the_rest_are_silent`, which was seen to fail with the two blocks.
