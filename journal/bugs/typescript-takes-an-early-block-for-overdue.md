# TypeScript took a block from before the genesis time for overdue

**Found by** an independent test of the fixes, which a model ran.

**How it showed.** Before the genesis time, 8 s after [an early block](48-restarts-before-the-start-time.md), `balance` through one node failed with "only one node answers, from block 1, which is old by this machine's clock". Rust gave the balance.

**Cause.** No block is due by the clock before the genesis time. The change that brought early blocks told that only to the Rust client.

**Fix.** `recency.ts` counts a block's age from the genesis time if that is later, as Rust does. It costs nothing.

**Test.** "a block from before the genesis time is not overdue until after that time". I saw it fail without the fix.

**Case.** `testing/cases/clients/typescript-takes-an-early-block-for-overdue` is wrong without the fix and right with it, in one run of each.
My first version stopped the restarts at the first block, and was right without the fix too. The case goes on to 28 restarts, as the tester did.
