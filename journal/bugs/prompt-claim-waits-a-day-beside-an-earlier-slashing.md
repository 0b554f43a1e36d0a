# A prompt claim waited a day beside an earlier slashing

**Found by** the tester `claims`, a model.

**How it showed.** A sign-off lost a saved promise, one of whose signers had been slashed a little earlier. The holder's claim went to that slashing's late window, and nobody was charged.

**Cause.** `tw_claim` looked for proofs only if the ledger refused the claim.

**Fix.** It also looks first if the claim would go to a late window, as a gateway does for its users.

**Cost.** One more query for each `tw_claim`.

**Tests.** `a_prompt_claim_is_paid_promptly_beside_an_earlier_slashing` in `crates/api/tests/api/charges.rs`, and the case of this file's name.
The last verdict in `vectors/charges.json` had recorded this very wait. It now has the charge's first window, in the same format.
