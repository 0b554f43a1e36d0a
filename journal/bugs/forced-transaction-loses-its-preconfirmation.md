# A skipped transaction loses its preconfirmation once it is forced in

**Found by** the tester `t-eth`, a model, as a lead from reading the code.

**How it showed.** `tw_getPreconfirmation` gave null, if over ten blocks lay between the two.

**Cause.** The adapter looked only in the ten blocks up to the one that ran it.

**Fix.** The engine notes up to 16 blocks that skipped a transaction, and the adapter looks in those too.

**Cost.** One more read of the store for each skip.

**Test.** `one that is forced in long after it was skipped…` in `evm/test/kept.test.ts`.
