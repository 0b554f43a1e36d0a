# Viem cannot spend a small balance

**Found by** the tester `t-eth`, a model: `viem-cannot-spend-a-small-balance`.

**How it showed.** `eth_estimateGas` said "Insufficient account funds" to an account that could pay for 20 transfers.

**Cause.** Ethrex first tries 16.7 million gas, and lowers that to the balance only for a call with `gasPrice`.

**Fix.** The engine lowers it for a fee cap too, also in `eth_createAccessList`.

**Test.** `…a small balance gets an estimate` in `evm/test/reads.test.ts`.
