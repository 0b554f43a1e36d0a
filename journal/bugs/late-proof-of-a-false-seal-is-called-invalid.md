# A late proof of a false seal was called invalid

**Found by** the tester `claims`, a model.

**How it showed.** A gateway denied its arming vote in a seal, and left. Once nodes had let go of its last epoch, all refused the proof, though its stake was still locked.

**Cause.** The check looked the seal's key up before any epoch, and so failed with an unknown gateway. Callers fetch an epoch only for an unknown slot.

**Fix.** Every proof first asks for the epoch of the slot that it is about. What is valid does not change.

**Cost.** None.

**Tests.** `whoever_lacks_the_key_of_a_false_seal_is_told_which_epoch_to_fetch` in `crates/inbox/tests/ledger/proofs.rs`, and the case of this file's name.
