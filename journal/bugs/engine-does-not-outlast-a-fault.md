# A kill or a disk fault stopped the Ethereum engine for good

**Found by** the tester `wallets`, a model: `an-engine-killed-as-it-makes-its-secret-never-starts-again` and `an-engine-stays-stuck-after-its-full-disk-is-freed`. The mark on a block was a lead from reading.

| Cause | Fix |
| --- | --- |
| The secret was made empty and then filled. So were ethrex's `metadata.json` and the devnet's Ethereum genesis. | Ours get their name once they are whole. An empty secret or metadata file counts as missing. |
| After one failed write, RocksDB refuses all until it is opened anew. | After each call that writes, the engine tries one write, and exits if that fails. |
| Ethrex marks a block invalid after any error of the EVM, even a failed read. | The mark is deleted before the block is tried, which also mends a folder that has one. |
| A failed write of the log panicked, so the engine never reached its exit. | Neither program reports such a failure any more. |

The last showed when the new test first ran with its output in a file. It now always gives the engine one.

**Cost.** The engine needs a supervisor to come back from a full disk.

**Tests.** `evm/ethrex/tests/restarts.rs`. All three fail with the engine of 0.4.0. The mark is planted, and no real read fails. The devnet's genesis has no test.
