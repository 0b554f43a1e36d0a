# A forced Ethereum transaction that waits for room is called dropped

**Found by** a model, and listed as K96. [An earlier fix](forced-ethereum-transaction-is-crowded-out.md) had left it.

**How it showed.** `eth_getTransactionByHash` gave `null`, which a wallet takes for final, and the transaction ran later.

**Cause.** Only the pool called anything pending, and whatever is in the pool holds a nonce. A stranger could have held one with a deferred copy.

**Fix.** The engine notes each deferred transaction with its message's number. It is pending while the head's first deferred message is not beyond that. So a restart or a rewind needs no code, and it holds no nonce.

**Cost.** Up to 1 KiB in the engine's store for each deferred message, and one more read before a `null`.

**Test.** "forced transactions run first and in their order…" asks after each block, also through restarts of both programs. It failed before.
