# Ethereum's gas is estimated in the last block

**Found by** a model that traded on Uniswap V2 with stock viem: `gas-estimate-uses-the-last-blocks-time-and-the-call-runs-out`.

**How it showed.** Four of eight swaps ran out of gas, and paid for it.

**Cause.** A trial took its number, time and base fee from the head. A Uniswap pair does more in its first call of each block, and a trial after a swap looked like a second call.

**Fix.** A trial has one block for its state and another for its context. Estimates, access lists, the adapter's own trials and `eth_call` at `pending` get the next block's, two seconds on.
Estimates get it at `latest` too, since wallets name the head in any way. `eth_call` at `latest`, and any block by number, keep their own.

**Left.** After a slot with no leader, the next block is later than was foreseen. Its `prevrandao` cannot be known.

**Test.** `calls for the next block run in that block's context`, in `evm/test/reads.test.ts`. It failed on 0.5.0.
