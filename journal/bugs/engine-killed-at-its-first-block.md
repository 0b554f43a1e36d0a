# An engine that is killed at its first block never starts again

**Found by** the fixer `evm`, a model. A new test that kills the engine after one block failed in 6 of 80 runs.

**How it showed.** Each start ended with "Missing latest block number".

**Cause.** A head reaches the disk before its block. Ethrex goes back to its mark of the last stored block, but writes the first mark only with block 1.

**Fix.** The engine writes a mark of 0 before it opens the chain. That also mends a folder that is stuck.

**Test.** `an_engine_starts_after_a_kill_between_its_first_head_and_that_block`.
