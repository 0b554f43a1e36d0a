# Before version 5, a sign-off loses a tail if every witness is on a copied folder

**Found by** the simulator: `losses` 2270109525 (version 3) and 2270110264 (version 4).

**How it showed.** Fragments with five or six receipts did not settle. They had no certificate, so no user had been told that they were saved.

**Cause.** All ten witnesses came back on unmarked copies, and so without a record. They brought the tail to the board, which kept it. But the walk of those versions hears a tail only in the seal of a witness with a record.
The second chain had adopted newer rules by then, which did not help, since the walk went by the version of the tail's slot.

**Fix.** A leader under version 6 passes on the tails of any slot. So a chain that is stuck in this way adopts that version, and signs off **every slot of the older one**.
The slot that the statuses name is not enough, since the takeover may then open an early slot of the old version. The tester `mandates`, a model, showed that with `adopting-version-6-does-not-keep-a-stuck-chains-tail`,
which still fails. Its control takes the steps above, and passes. The simulator's short schedule probably hid it.

**Not fixed** for a chain that stays on versions 1 to 4, such as the first seed's. Its verifiers accept a parent above the highest certificate in three ways, and each needs a signature that a copied folder cannot give:

| Way | Why not |
| --- | --- |
| A witness's seal that speaks for the slot | The copy may be an old backup. A forgotten receipt for a longer tail then convicts its signer. |
| Further receipts, which complete a certificate | A forgotten seal, or a forgotten receipt for a rival, convicts their signer. |
| A checkpoint | Its voters have sealed with a lower floor, or may have. |

Versions 1 and 2 also hear passed-on reports when they count seals as releases before 0.2.0 did. Leaders do not use that, and it was not tried.
Nor was having the next leader order the tail's entries again at their indexes, which would help only until they expire.

**Tests.** `a_stuck_chain_that_adopts_the_newest_rules_keeps_a_tail_of_which_no_witness_has_a_record`. The same plan without the vote is `a_chain_of_version_4_keeps_a_tail_of_which_no_witness_has_a_record`, which is expected to fail.
