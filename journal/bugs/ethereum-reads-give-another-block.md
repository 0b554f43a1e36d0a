# Ethereum reads answered for another block

**Found by** the testers `wallets` and `ethereum`, both models: `state-of-a-block-over-128-back-is-a-later-blocks` and `a-block-asked-for-by-hash-is-another-block-after-a-rewind`.

**Cause.** The engine passed reads to ethrex unchecked. Reading the handler of each method that the adapter offers showed these:

| Read | Ethrex gave | Now |
| --- | --- | --- |
| Balance, nonce, code, storage or proof, over 128 blocks back | The state on disk, which is a later block's | An error |
| The same, calls and estimates, beyond the head | Zero or null | An error |
| State, a block, its receipts or its transactions, by an undone hash | Those of the block that has its number now | An error for state, else null |
| Logs by an undone hash | Its logs, not marked as removed | An error |
| `eth_feeHistory` beyond the head | Earlier blocks | An error |
| Its percentiles | By count, with 0 for a legacy tip and for the 100th | By gas used |
| `gasPrice` of a transaction that ran | Its cap | What it paid |
| `chainId` of one that names no chain | 0 | No field |

**Fix.** `reads.rs` resolves the block once, and checks after the read that its state is still there. `view.rs` repeats a read that a rewind overlapped. A lock for the whole read would let one slow call hold up blocks.

**Test.** `evm/test/reads.test.ts` puts one table of reads to a block that is new, unknown, replaced and old. Each of those fails on 0.4.0.
