# An entry that cannot run holds its account's nonce

**Found by** the tester "wallets", a model, in three ways. The stale copy was its lead. J10 and J11 were argued earlier.

**How it showed.** A stranger put a wallet's underpriced transfer into the log every ten seconds, and the wallet could pay at no nonce. An early nonce that could not pay did the same for ten blocks, and so did one over a small chain's gas limit.
A stale copy of a replaced transaction also pushed its skipped replacement out of the backlog.

**Cause.** The backlog counted whatever lay in the log, whether or not it could run.

**Fix.** A transaction holds a nonce and a cost only if its gas, its fee cap and its sender's balance would let it run in the open block. Copies of one that the engine has skipped refuse no rival either.
Such an entry can still come to run first, so its rival gets its hash only once the engine has run it. Of two that are skipped, the one that could run is kept.
The `pending` nonce counts nothing that expires before the open block is final, and a look-up by hash asks the pool only once the adapter has caught up.

| Option | Why not |
| --- | --- |
| End the wait, in the rules, of an entry that is skipped in its turn | Fresh copies hold the nonce until their blocks are final, with any mark. Early nonces that only lacked room would lose their place, and older chains would gain nothing. |
| Trust only the marks of known adapters | Adapters do not know each other |

**Cost.** No block changes. A send that has such a rival gets its hash some milliseconds later.

**Tests.** Five in `evm/adapter/src/pool/backlog/tests.rs`, from `an_entry_that_cannot_run_holds_no_nonce_however_often_it_comes` on, and "an entry that cannot run holds no nonce, whatever its mark" in `evm/test/forced.test.ts`.
