# One high tip sets every wallet's fee

**Found by** the tester `t-eth`, a model: `one-high-tip-sets-every-wallets-fee-for-good`.

**How it showed.** Thirty empty blocks after one tip of 100,000 gwei, the next wallet's transfer cost 2.1 ether.

**Cause.** Ethrex advises the median of recent tips, with no cap, and keeps it while blocks are empty. Wallets copy it.

**Fix.** A tip buys no place here, so the advice is always ethrex's least tip. `eth_gasPrice` also covers the next block's base fee.

**Test.** `one high tip changes no advice…` in `evm/test/reads.test.ts`.
