# Calls refuse a contract as their sender, and mislead wallets

**Found by** the tester `t-clients`, a model: `eth-call-refuses-a-contract-as-sender-and-gives-a-wrong-gas-limit` and `wallets-are-told-that-an-unaffordable-transfer-reverts`.

**How it showed.** A smart wallet could neither read nor estimate. `block.gaslimit` was 2^63 − 1 in a call. Ethers took a lack of funds for a revert.

**Cause.** Ethrex checks a call as it does a transaction, lifts the block's limit by overwriting it, and has words of its own. It also gave a call any gas that it asked for.

**Fix.** The engine runs the three kinds of trial itself, on ethrex's machine, since none of this can be set from outside.

**Cost.** A call gets at most 50 million gas, or a block's if that is more.

**Tests.** `a contract can be a call's sender…`, and `the estimate`, in `evm/test/reads.test.ts`.
