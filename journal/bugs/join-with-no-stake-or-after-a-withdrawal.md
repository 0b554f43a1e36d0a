# `join` fails with a stake of zero, and just after a withdrawal

**Found by** the tester `t-clients`, a model: `join-fails-on-a-chain-whose-stake-is-zero` and `join-calls-a-withdrawn-key-leaving`.

**Cause.** It opened the key's account by paying the stake, and the ledger refuses a payment of zero. And it went by the last block, which shows a key as leaving until after its withdrawal.

**Fix.** It pays at least 1. For a key that is leaving, it waits for the next block.

**Test.** `a_gateway_joins_a_chain_that_asks_for_no_stake`. Only the case shows the second.
