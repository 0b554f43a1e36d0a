# A promise is called claimable after its evidence has expired

**Found by** an independent test, which a model ran, as a lead from reading. It is shown in the inbox's tests only, and is open.

**How it shows.** A gateway is slashed a day or more after it lost a promise. Its windows are open, so the fate is `claimable`, and the ledger refuses the claim as too old. The holder has had its day by then.

**Cause.** A fate follows from the signed state, which does not have the oldest slot that evidence may be about.

**Tried on paper.** A client cannot work that slot out from one block, since days are counted in blocks and the promise names a slot. To take such claims would pay some twice, as their records are gone.
The cure is to put the slot into the state's root. That changes what every verifier decodes, and was not built.

**Test.** `a_promise_is_not_called_claimable_once_its_evidence_is_too_old` in `crates/inbox/tests/ledger/late.rs` is expected to fail.
