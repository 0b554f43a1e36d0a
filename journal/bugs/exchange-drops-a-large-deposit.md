# The exchange drops a deposit past 2^53

**Found by** the tester `apps`, a model, on 0.4.0.

**How it showed.** One user deposited 2^53 − 1. The ledger then took each later deposit for good, and the exchange credited none.

**Cause.** Balances were doubles, so `mint` ignored whatever would take a supply past 2^53. That is harmless for an `issue`, but a deposit is paid for already.

**Fix.** An amount is a number while that is exact, and its digits beyond. So every row that 0.4.0 could hold has the same JSON, and the same hash.

Crediting such a deposit in its own block would have changed the hashes of blocks that exist, and split old copies from new. Under rules before version 6 it
therefore goes into a table that is not hashed, and the first block of version 6 credits it. No copy of 0.4.0 reads that far.

We first meant to use `bigint` throughout. Then the state file and the hash would each have needed a serialiser of their own.

**Cost.** On an older chain the depositor waits for the adoption. A state file of 0.4.0 does not say what it dropped, so on a chain with 2^53 or more
of money the copy executes the feed again from its start, once.

**Tests.** Three in `examples/exchange/test/exchange.test.ts`. The hash that one expects was computed by the code of 0.4.0, which left the depositor's balance unchanged.
The case `exchange-drops-a-deposit-past-its-largest-supply` came out right.
