# An owner's order that had run was called refused

**Found by** a tester of 0.4.0, a model, as a lead with no case.

**How it showed.** An order ran, another followed, and the first was submitted again. `owner submit` said that the ledger had refused it.

**Cause.** The ledger remembers only a gateway's last order. It answers any other with a used number alike, whether that ran or was cancelled.

**Fix.** After a refusal the client asks how many orders have run. If later ones have, or the id has ended, the command says that the ledger cannot tell, and that the order can no longer run.
Keeping more hashes would take a new layout of the state, and would need this answer at its bound anyway.

**Cost.** One more question after a refusal.

**Test.** `an_owner_is_told_only_what_the_ledger_knows_of_the_gateway_that_it_means` in `crates/tidewater/tests/cluster/owners.rs`.
The case `owner-replaces-keys-under-load` had required "refused" for a `leave` that had run. It now requires the new answer.
