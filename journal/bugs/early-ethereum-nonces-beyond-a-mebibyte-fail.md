# Early Ethereum nonces beyond 1 MiB fail

**Found by** a model, and listed as K51. [An earlier fix](ethers-burst-gets-nonce-too-high.md) had left it.

**How it showed.** Of 25 large transactions that were batched with reads, some failed with `nonce too high`. One account could also take the room of all.

**Cause.** The adapter saved only as much as one slot lets wait. But an entry beyond that is simply skipped, and the adapters already keep it and send it again.

**Fix.** It saves up to 32 MiB, and 8 MiB of one account. Each holds its room until it has run or is dropped.

**Cost.** Funded accounts can have an adapter save more that never pays: 32 MiB in 90 blocks, where it was 1 MiB in ten. Those that empty themselves are dropped at once, and free the room sooner. Four accounts can still fill it.

**Test.** "more early nonces than a slot lets wait…" in `evm/test/nonces.test.ts`. It failed before.
