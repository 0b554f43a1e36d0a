# Refused proofs of 8 MB each went into Raft's log

**Found by** an independent test of the core, which a model ran.

**How it showed.** A newcomer signed a padded false seal about a slot before its first. The ledger refused that proof, so it could be sent again for nothing. 60 copies took over 500 MB of memory on every replica.

**Cause.** Before Raft, the leader refused only proofs against a gateway that was slashed. The other refusals came when the entry was applied.

**Fix.** It makes all of them before Raft: also for a gateway that has withdrawn, a slot before its first, and a slot that is too old. None of those can turn into an acceptance, so a leader whose state is behind refuses no true proof.

**Test.** Every report in the inbox's tests asserts that the screen and the ledger give the same verdict. Two tests in `slashing.rs` report such proofs. The case is `refused-proofs-fill-the-replicas-memory`.
