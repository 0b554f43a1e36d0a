# Ethereum blocks that are full by size lower the base fee

**Found by** a model that tried the product as a chain's engineer, and wrote `full-ethereum-blocks-lower-the-base-fee`.

**How it showed.** 400 wallets kept blocks at 8 MB with zeros, which used 4% of the gas. The base fee fell by over a tenth in each block, so the flood got cheaper as it went on.

**Cause.** Ethereum's base fee follows gas alone. There, gas runs out long before bytes do. With a limit of two billion, bytes run out first.

| Option | Verdict |
| --- | --- |
| A gas limit that cannot fill the bytes | 84 million, which is 4,000 transfers a block |
| A formula of our own for the base fee | Every tool that works out the next fee from a header would be wrong |
| More gas for each byte | Changes what transactions cost, and every wallet's estimate |
| Always count the greater of the two shares as `gasUsed` | A transfer's share of bytes is a third above its share of gas, so nearly every block would differ from Ethereum's |
| **The same, only above half** | Built, from version 7. Blocks that are at most half full stay Ethereum's own. |

Above half, `gasUsed` is more than the receipts add up to, so a stock client would reject the block. Someone who alternates full blocks with ones just under half gets three quarters of the room at a steady fee. Others still get into every second block.

**Test.** The case, in which the fee now rose fourfold in 13 blocks, and `from_version_7_on_a_block_that_is_full_by_size_raises_the_base_fee`, which also shows it falling under version 6.
The case's urgent transfer still gets `txpool is full` until the fee has priced the flood out, since a tip buys no place.
