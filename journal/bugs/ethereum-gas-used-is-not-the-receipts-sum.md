# An Ethereum block's `gasUsed` is not what its receipts add up to

**Found by** a model, and listed as K70. It came with making [size count for the base fee](full-ethereum-blocks-lower-the-base-fee.md) and [letting forced transactions overrun](forced-ethereum-transaction-is-crowded-out.md).

**Cause.** The header's `gasUsed` held the figure that the base fee follows: more than the sum in a block that is over half full by size, and less after an overrun.

**Fix.** From version 8, `gasUsed` is the sum. The engine notes the next base fee under the block's hash where Ethereum's formula would give another, and shows it as `nextBaseFeePerGas` and in `eth_feeHistory`. The fees themselves are unchanged.

**What cannot be fixed.** A stock client still refuses such a chain, now at the next block's base fee. It requires that fee to follow from the receipts' gas alone, so any chain that it accepts lets 8 MB of zeros, with 4% of the gas, lower the fee.

| Option | Why not |
| --- | --- |
| A default gas limit of 70 million, which bytes cannot outrun | 3,300 transfers a block. An operator can choose it. |
| Transactions that burn the missing gas | Up to 120 in a block, from an account with minted ether |
| Put the figure in `blobGasUsed` | Another false field, which moves the blob fee |

**Cost.** A tool that works out the next base fee from a header is off by up to a quarter after such a block. `gasUsed` can exceed a gas limit under 2^25.

**Tests.** "only gas that was used holds up forced transactions", which gave 15,000,000 for 15,021,000 before, and `from_version_7_on_a_block_that_is_full_by_size_raises_the_base_fee`.
