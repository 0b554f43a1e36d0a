# Ethereum's reads miss the open block

**Found by** the testers "wallets" and "public", models, in eight cases. Both also saw `null` refused where geth takes it.

**How it showed.** Reads lacked what had a hash or a receipt, if the tag was in an object or a field, if the engine was over 2 s late, or if a sponsor had used the nonce. The number of an empty open block was unknown.
An estimate ignored a revert in the open block. After dead leaders, reads at `latest` waited for up to 8 s, and failed.

**Cause.** Adapter and engine each compared raw parameters with strings, and the adapter's wait ended in silence.

**Fix.** `query.rs` reads each call's parameters once, and gives a block's name its plain form. It drops `null`, and refuses a quantity with no `0x`, which ethrex took for hex.
Then `pending` waits for the engine or fails, and the number after the head waits for the close. An estimate must pass in the open block and in the next.

State at `latest` comes from the open block once it has waited 2 s. Logs and proofs go on waiting, for up to 30 s. Giving a part of a block's logs would make an indexer skip the rest, and giving the closed block's would lose a receipt's.

At first every read of the number after the head waited. Then a program that asks for block after block until it gets `null` never ended, as the case `full-ethereum-blocks-lower-the-base-fee` showed.
So an empty block is waited for only if this adapter has given its number as `pending`. State and logs there always wait.

**Cost.** The `pending` nonce waits for the engine. A `null` for a block ahead takes about 100 ms, to catch up with other adapters.

**Tests.** `evm/test/names.test.ts`, and those in `evm/adapter/src/query.rs`.
