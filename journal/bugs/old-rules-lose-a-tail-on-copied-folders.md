# Before version 5, a sign-off loses a tail if every witness is on a copied folder

**Found by** the simulator: `losses` 2270109525 (version 3), 2270110264 and 3320000770 (version 4).

**How it showed.** Fragments with five or six receipts did not settle. They had no certificate, so no user had been told that they were saved.

**Cause.** All ten witnesses came back on unmarked copies, and so without a record. They brought the tail to the board, which kept it. But the walk of those versions hears a tail only in the seal of a witness with a record.
The second chain had adopted newer rules by then, which did not help, since the walk went by the version of the tail's slot.

**No fix exists within those rules.** Their verifiers accept a parent above the highest certificate in three ways, and each needs a signature that a copied folder cannot give:

| Way | Why not |
| --- | --- |
| A witness's seal that speaks for the slot | The copy may be an old backup. A forgotten receipt for a longer tail then convicts its signer. |
| Further receipts, which complete a certificate | A forgotten seal, or a forgotten receipt for a rival, convicts their signer. |
| A checkpoint | Its voters have sealed with a lower floor, or may have. |

Ordering the entries again at their indexes would not do either, since they expire in about a minute, and operators take longer.
Versions 1 and 2 also hear passed-on reports when they count seals as releases before 0.2.0 did. Leaders do not use that, and it was not tried.

**Fix.** A leader under version 6 passes on the tails of any slot. Gateways refuse an earlier opening that drops entries which such a leader would keep. Their statuses then ask for that version, and the chain goes on once it begins.

A chain that cannot adopt it can go back to 0.4.0, which drops the tail.

**Failed attempts.** At first operators had to adopt the version beforehand, and sign off every older slot. The tester `mandates`, a model, ordered the slot that the statuses named, and the takeover dropped the tail in a slot of the old version.

Then a second sign-off gave the tail up, and the command asked for `--give-up` (`b4d3a3af`). But those rules have no place for that consent on the ledger. The tester `b-ledger`, a model, lost the tail unasked with the command of 0.4.0. So no order gives it up any more.

**Cost.** Such a chain stands still until the published schedule has run out, which takes up to six minutes from the vote. Gateways that still run 0.4.0 do not wait.

The simulator's operators now vote when a status asks for it. Its ten seconds for resuming then count from the first slot of version 6, provided that the board holds entries of an older one which no witness can report.

**Tests.** `a_chain_of_version_4_keeps_a_tail_of_which_no_witness_has_a_record`, `no_slot_of_the_old_rules_drops_that_tail_while_the_new_ones_are_on_their_way` and `a_second_sign_off_does_not_give_that_tail_up`.
The cases are `adopting-version-6-does-not-keep-a-stuck-chains-tail` and `second-sign-off-by-the-earlier-command-gives-a-tail-up-unasked`.
