# E1: a saved fragment loses to its signer's unsaved rival

**Found by** the simulator, in the last check of 0.2.0 (`liars` 9107505).

**How it showed.** Five of seven witnesses had given receipts for a fragment. Its leader showed a longer branch to a sixth. One holder sealed 1.5 s after the first
seals, the successor had opened without it, and the longer branch settled.

**Cause.** The walk takes the longest chain unless R seals hold another. A successor whose seals disagreed waited 500 ms, whatever they showed, and then used them all.

We had blamed the plan's 5% loss for the late seal. The release's trace points elsewhere. That plan's schedule ends at the slot being opened, and
two nodes were bound to no slot while the others had sealed, as nodes are that [lack the epoch](e2-no-schedule-no-proofs.md). We did not confirm that. A pause or a slow disk does the same.

## The fix

No rule of validity changes. `contest.rs` looks for a branch that the walk drops though fewer than R witnesses deny it, so that it may have been saved.

- **The successor leaves out the seals that contradict that branch, if the rest suffice.** Any sufficient set makes a valid opening. That R witnesses remain shows that the other branch was not saved, and has no five honest copies.
- **Otherwise it waits, if the missing witnesses could bring the branch to R holders.** It waits whether or not it hears them, since one may be restarting. The wait ends once the log has stood still for 4 s, so successors share it.

We first meant to wait for as long as a missing witness is heard. One liar that speaks and never seals would then stop the chain for good.

A review, by a model, suspected that a liar could reset the wait, and it could. The leader keeps the receipts of fragments below the fork, and shows one more every few seconds. Each counted as the log's growth, so it could
stop the chain for minutes. The wait counts from the last growth before the gateway sealed. `a_liar_cannot_prolong_the_wait_for_a_deciding_seal_with_old_receipts` fails without that.

## What no rule can mend

Take seven witnesses. Four report X, two report a longer branch Y, and one never seals.

- In one run the seventh holds X, nobody but the leader lies, and X is saved.
- In another the seventh holds Y, and two of the four gave receipts for Y and deny it. Then Y's tip is saved and has no rival at its position, so promise 1 demands it.

The seals are the same. So X loses, or the chain waits for a single crashed witness for ever. A lying successor can bring the same about by leaving a seal out.
A second model checked this, also for ten witnesses: five report X, one reports Y, and four are missing. Keeping neither branch loses Y's tip in the second run too.
Promise 1 excuses X, and its holders are paid from the leader's stake. `a_saved_fragment_beats_a_longer_rival_unless_the_seal_that_decides_never_comes` plays both runs.

**"Stored" must still count checkpoint votes** (W1). A takeover with a witness missing cannot tell a tail with one receipt too few from a saved one, so it must adopt it.
Before that tail settles, a quorum has synced it and voted for it. That is more than the five nodes that the requirements ask for, but they are not its witnesses. A second model checked this too.

## Cost

After a proven lie, and only while a witness that could decide is missing, saving pauses for up to 4 s in place of 0.5 s.

## Tests

- `the_saved_branch_beats_a_longer_one_though_a_holder_seals_seconds_late` pauses holders for 1.5 or 3 s among 8, 10 and 16 gateways. With both rules switched off, 7 of its 24 runs lost the saved fragment. With them none does.
  Among 16 gateways only one seed in five needs the wait, and a change of the draws left none of its eight that did. It has 32 seeds for each size, the first eight among them.
- `a_branch_that_cannot_have_been_saved_gives_way_to_a_shorter_one_that_can` checks which seals are chosen, and when waiting can help.

It was not run on real processes.
