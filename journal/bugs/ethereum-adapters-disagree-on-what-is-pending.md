# Ethereum adapters disagree on what is pending

**Found by** two models. One read the code. The other tried the product as a chain's engineer, and wrote `two-adapters-give-hashes-to-payments-that-never-run`.

**How it showed.** After a restart, `eth_getTransactionByHash` gave `null` for an early nonce that still waited in the log. A wallet that then paid again
with the missing nonce paid twice. With two adapters behind one address, two or three of six payments got a hash and never ran.

**Cause.** An adapter's pool held only what that process had sent. A test even asserted the `null`, as a known limit, and nobody had asked what a wallet does next.

**Fix.** [Every adapter derives the pool from the log](../ethereum-pending-from-the-log.md).

**Test.** Three checks in `evm/test/carry.test.ts` and one in `kept.test.ts`, all of which failed on 0.5.0, and `pool/backlog/tests.rs`.
