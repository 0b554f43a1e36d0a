# A skipped transaction's preconfirmation turned null

**Found by** a tester, a model, as a lead.

**Cause.** Once a transaction had left the pool, the adapter looked for it in the block that ran it. A skipped one has none.

**Fix.** The engine notes which block skipped it, in about 60 bytes of its store. For what an earlier release skipped, that takes a replay from an empty folder.

**Test.** `entries that bypass the adapter run or are skipped`, which fails on 0.4.0.
