# `offences` failed once a newcomer had signed a false seal

**Found by** the tester `claims`, a model.

**How it showed.** The command called the proof that the ledger had slashed on invalid, and listed nothing.

**Cause.** That of [the late proof](late-proof-of-a-false-seal-is-called-invalid.md). A new client knows only the founders' keys.

**Fix.** The same.

**Cost.** None.

**Tests.** `whoever_lacks_the_key_of_a_false_seal_is_told_which_epoch_to_fetch` in `crates/inbox/tests/ledger/proofs.rs`, and the case of this file's name.
