# Proofs left `tw_offences` and the status while the node ran

**Found by** an independent check of clients' records, which a model ran.

**How it showed.** Some minutes after a conviction, every node listed no offence.

**Cause.** Both lists worked the offender out from the present schedule at each call, and left out a proof whose epoch the node had forgotten.

**Fix.** The offender and its name are kept with the proof when it comes.

**Cost.** None.

**Test.** `api::a_proof_is_listed_after_the_node_has_forgotten_its_epoch`. I saw it fail with the old filter.

**Case.** `testing/cases/slashing/proofs-vanish-from-tw-offences` passes, with and without `--control`.
