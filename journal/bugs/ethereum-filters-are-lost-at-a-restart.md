# Ethereum filters are lost when the engine restarts

**Found by** the fixer `evm`, a model, in ethers' source.

**How it showed.** Ethers makes no new filter, so its listeners hear nothing more.

**Cause.** Filters were only in memory.

**Fix.** Each has a file, which is synced before an answer that has logs. A restored filter gives nothing until the engine is back at its block. If a crash lost that block
and a rewind replaced it, the filter is dropped, since its removals cannot be told.

**Cost.** Two syncs for each new filter, and for each poll that finds logs.

**Test.** `a filter outlasts its engine's restarts` in `evm/test/watchers.test.ts`.
