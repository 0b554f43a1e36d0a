# Bug 26: TypeScript's `claim` said `lost` on one node's word

**Found by** the independent test of the clients, which a model ran.

**How it showed.** One node swallowed the claim and said that the window had closed, while the other was down. `claim` returned `lost`. Through an
honest node the same claim was paid.

**Cause.** The client counted only the nodes that refused, and believed them. The Rust client ended a claim on one refusal too, with an error.

**Fix.** See [bug 55](55-claim-never-returns.md): `lost` needs more than half of the listed nodes, and later signed blocks. A refusal means
that the next node is asked.

**What stays.** No block can prove that somebody has looked for a culprit. If most of the listed nodes lie, `claim` returns `lost`, which is then
true of the ledger, and a later claim through an honest node is still paid.

**Cost.** With half of its nodes down, a claim that has no stake to go to runs to its timeout.

**Test.** "one node's refusal does not end a claim", in `ledger.test.ts`, which I saw fail before the fix. It replaces an assertion of
"a claim goes on until the ledger proves the payment" that demanded `lost` on one refusal.

**Case.** `testing/cases/clients/claim-says-lost-for-good-on-one-nodes-word` passes, with and without `--control`.
