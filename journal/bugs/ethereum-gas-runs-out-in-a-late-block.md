# A gas estimate is too low for a block that comes late

**Found by** a model, and listed as K70. [An earlier fix](ethereum-gas-is-estimated-in-the-last-block.md) had left it.

**How it showed.** A call whose work grows at some time, such as the end of a reward period, ran out of gas if a dead leader put its block past that time.

**Cause.** The estimate took the next block to be 2 s on. A leader can die after the estimate, so no adapter can know that time.

**Fix.** The gas is also tried 10 s later, and is raised if that needs more. A call that would revert then, as for a deadline, keeps its estimate.

**Cost.** One more run for each estimate. A cost that rises only after more than five dead leaders, or only in between, is still missed, as on Ethereum.

**Test.** "gas is enough for a block that comes late…" in `evm/test/reads.test.ts`. Before, the call ran out of gas.
