# Two early transactions with one nonce both get a hash

**Found by** a model that read the new backlog, and then raced two real adapters.

**How it showed.** Two payments with one early nonce went through two adapters at once, each in a batch with a read, as ethers sends them. In six races
of six both got a hash, and one never ran. Eight races of nonces that were in turn each gave one hash.

**Cause.** The second entry's answer rightly waited for its block to be final. But there, any entry that still waited in the log counted as one that will run,
even behind a rival. The unit test of rivals tried every mark but the early one.

**Fix.** Only a transaction that is kept gets its hash. The other gets the error -32002, since it can still run if the first becomes invalid.

**Test.** "of two early nonces that race…" in `evm/test/carry.test.ts`, and `of_two_early_ones_with_one_nonce_only_the_first_gets_a_hash`. Both failed before.

## An early one could be overtaken

Nonce 1 is saved early through one adapter, and gets its hash. Another adapter, which has not read that yet, is given nonce 0 and another nonce 1, and sends both.
The early one is skipped at its place, and the other two run before it is offered again. Both wallets have a hash, and the first later gets a true `null`.
We saw this with the second adapter's feed held for 0.7 s. It takes two signers with one key, or a wallet that replaces its own transaction.

| Option | Why not |
| --- | --- |
| Send a nonce only when the one before has been read back | Exact, but an account could send only one transaction in 15 to 100 ms |
| Have each send catch up with the log first | Adds 100 ms to every hash, and only narrows the gap |
| Offer a waiting entry as soon as its turn comes | The right cure, but it changes blocks, so it needs a version of the rules |

**Fix.** The last, from version 7. The engine parks an early entry under its sender and nonce, and runs it right after the transaction that brings the account to that nonce.
The adapter could not do this for it: it would have to offer an account's whole chain of waiting entries after each of its transactions, and would still miss a nonce that an authorization uses up.
The entries of the last nine blocks now come first in a block, in the log's order, so the older of two rivals is tried first.

An entry that is tried in its turn and skipped, for its funds, its fee or a full block, can still be replaced. That is how a wallet gets out of a fee cap that is too low.

**Test.** `an_early_one_with_a_hash_is_not_overtaken` had set by hand which transactions ran, so no fix could have made it pass. It now asks the real engine, in `evm/ethrex/tests/open.rs`.
`one_that_follows_an_early_rival_gets_no_hash` has the adapter's half.
