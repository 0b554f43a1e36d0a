# One query for Ethereum's logs takes the engine's memory

**Found by** a model that tested the product: `one-call-for-all-logs-takes-the-engines-memory`.

**Cause.** Ethrex gathers all logs of a range, and the engine and the adapter each held the answer several times over. A filter from an old block did the same at its first poll.

**Fix.** The engine reads block by block, and stops at 10,000 logs, 10 MB of data or 100,000 blocks. A query then fails with a range to try, so that indexers split it. A filter cannot be split, so it gives a page at each poll.

**Left.** One block is served whole, since nobody could ask for less. Only its gas limit bounds that. A filter's `removed` logs come in one answer too.

**Test.** `many logs come in parts`, in `evm/test/watchers.test.ts`. It failed on 0.5.0. No test has 100,000 blocks.
