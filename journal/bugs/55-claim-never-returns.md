# Bug 55: `claim` never returned for a promise that was lost without a lie

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A signed promise lost when its leader was cut off. TypeScript's `claim` ran for its 10 minutes and threw a bare
`TimeoutError`. The manual said that such a transaction had left the log, though it is ordered again.

**Cause.** `claim` waited for a node to say "refused for good", and "nobody is slashed" always asks for a retry. The Rust client ran to its
timeout too.

**Fix.** Both clients end on blocks. When the fate is `lost` they hand the claim to all their nodes. Once most say that the ledger refused it, and
three later blocks still prove `lost`, they return that. The manual says that it can turn claimable later. A timeout is a `NoAnswerError`. The
manual, `BrokenPromiseError`, `tidewater claim` and `lookup` all lead to `outcome`.

**Cost.** `lost` takes three blocks or more, also when the last window has closed. Rust's `claim` can return `Fate::Lost`, and may take four block
times beyond its timeout.

**Tests.** `api::a_claim_ends_as_lost_once_most_nodes_have_tried_it_and_blocks_show_no_stake`, and the test of that name in `ledger.test.ts`. I saw
both fail before the fix.

**Case.** `testing/cases/clients/claim-never-returns-for-a-promise-lost-without-a-lie` passes, with and without `--control`.
