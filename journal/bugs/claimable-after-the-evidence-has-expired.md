# A promise was called claimable after its evidence had expired

**Found by** an independent test, which a model ran, as a lead from reading. It takes over a day, so it was never shown on real processes.

**How it showed.** A gateway is slashed a day or more after it lost a promise. Its windows are open, so the fate was `claimable`, and the ledger refused the claim as too old.

**Cause.** A fate followed from one block's state, which does not have the oldest slot that evidence may be about.

**Fix.** That slot follows from where the log ended at an earlier height, and the signed block of that height shows it. For an old promise that has lost, `tw_fate` adds that block as `horizon`, and both clients check it.
They refuse an answer that needs it and lacks it, or one node could still have the promise called claimable.

**Tried on paper.** To take such claims would pay some twice, as their records are gone. To put the slot into the state's root would change what every verifier decodes. That was first taken for the only cure.

**Cost.** One more field, and one more read of the ledger for such a promise. No rule of the ledger changes. The earlier TypeScript client ignores the field and still says `claimable`, and the earlier Rust client rejects the `lost`.
From a node of an earlier release, the clients get no fate for a claimable promise of over an hour ago, once the chain is two days old (70 minutes on genesis 1 or 2).

**Tests.** `a_promise_is_not_called_claimable_once_its_evidence_is_too_old` failed before. It compares the fate with the ledger's verdict at the last block in time and at the next.
`crates/api/tests/api/expiry.rs` does the same through a node and the Rust client, and pins the vectors that the TypeScript client is tested with.
