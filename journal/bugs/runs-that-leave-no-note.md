# Runs that leave no note beside the key

**Found by** a model that read [the note of runs](cold-backups-between-blocks.md).

**How it showed.** In tests of the store, a backup from before a later run kept its votes in three ways. No lost promise was shown on real nodes: that also takes the failure of every other sign, at three gateways or more.

| The later run | Cause | Fix |
| --- | --- | --- |
| armed a slot, and heard of no fragment there | Only receipts and saved fragments were noted. A takeover passes a slot that no seal says was armed, so the forgotten vote matters. | The first arming vote waits for a note too. |
| could not write the note at first | It was tried once. | It is tried again after pauses that double up to a minute, and at the stop. |
| was followed by a run of the same key on another chain | Both wrote one file, and `init` removed it. | The second chain gets a file of its own. |

**Left.** An arming vote counts only against a copy of the folder that the run was on. A run that waits on the wrong folder arms too, and [must not cost the right one its votes](count-of-runs-costs-sound-folders-their-votes.md).
At first it counted against any copy, which [cost moved folders theirs](moved-folders-after-an-idle-start.md).
Votes do not wait for a note that cannot be written, since the key's folder may be read-only. Two chains that write a key's very first note in the same instant can lose one, for that run.

**Cost.** Two more syncs, once in a run. The note grows by up to 18 bytes, and the earlier form is still read.

**Tests.** The store's `a_backup_gives_no_votes_after_a_run_that_only_armed_and_a_move_keeps_them`, `a_note_that_could_not_be_written_is_written_later` and `a_run_on_another_chain_leaves_the_note_of_this_one`. Each was seen to fail without the fix.
