# A promise that was lost without a lie was never paid on an idle chain

**Found by** the project's own reading, and listed as a limit.

## How it showed

After a sign-off, or a takeover that relied on old backups, a lost saved promise stayed `lost` until another entry settled at its index. With no traffic that never came.

## Cause

The proofs against absent or denying witnesses have to show harm, and knew only one kind: another entry at the promised index. Claims already took a second,
a block that has left the slot without reaching the index. But without a proof no stake was open to them.

## Fix

Two appended kinds of proof carry such a block in place of the winner. Everything else about them is checked by the same code. Gateways and `tw_claim` use whichever the log allows,
so a gateway's search for culprits needs no second round.

Having the gateway fill the index with a transaction of its own was dropped: a lost slot can lie 80,000 entries above the log's end.

## Cost

Two variants of a proof, in Borsh and JSON. A witness can be charged or slashed though the same transaction later happens to take the same index. Its saved fragment was lost all the same.

## A slot that was hidden whole

The proof against those who hid it needs the arming votes in its opening, and a gateway that answered on a collector's word may never have got that. Each signer of the promise has.
So a gateway that finds no culprit for a saved promise hands one claim of that slot to the signers' APIs after each block, until a stake is open. `tw_claim` there finds and reports the proof, and the gateway then claims for the rest.
Holding answers back until the opening has come would have stopped a gateway that is behind from answering at all.

`a_saved_promise_for_which_the_gateway_finds_no_culprit_goes_to_its_signers_in_each_round` shows the handing on, and I saw it fail without. The tests in `losses.rs` show what `tw_claim` does with it.
The two were not run together on real processes. It costs up to seven calls for each such slot and block, for a day at most.

## After the witnesses' restarts

A witness had the votes of a dropped opening only in memory, so once every signer had restarted, nobody could prove who hid the slot. But each had synced that opening before its receipt. `tw_claim` now looks for it in the journal,
between the last fragment before the slot and the checkpoint that passed it. That needs no further write, and so leaves no moment at which a crash loses the votes.
It costs a read of a few segments for each claim of a saved promise whose slot the log has left out, and for which no stake is open.

`a_claim_convicts_those_who_hid_a_slot_at_a_witness_that_has_restarted` claims at a node that has the opening only on disk. It was not run on real processes.

## What is left

The gateway never had the opening, and every signer has lost its disk or pruned that far. No fix is possible then. Of the quorum whose seals say that they did not arm the slot, some are honest, and only the votes tell which.
`a_claim_convicts_those_who_hid_a_slot_though_no_node_has_its_opening` is expected to fail.

## Tests

`one_claim_is_paid_by_the_witnesses_that_lost_a_saved_promise_and_convicts_those_that_denied_it` in `crates/api/tests/api/losses.rs` runs on an idle chain too, and
`a_vacancy_is_shown_only_by_a_signed_block_that_has_left_the_slot_short_of_the_index` is beside it. The simulator demands a gateway's claim for every lost saved promise, where it
excused a vacant one.
With a vacancy counting for nothing, the first of those tests waited for ever and the second failed. It was not run on real processes.
The audit checks both kinds by its own code, against `vectors/proofs.json`.
