# A skipped transaction's preconfirmation turned null

**Found by** a tester, a model, as a lead.

**Cause.** Once a transaction had left the pool, the adapter looked for it in the block that ran it. A skipped one has none.

**Fix.** The engine notes which block skipped it, in about 60 bytes of its store.
The engine of 0.4.0 left no such notes. So the adapter reads that engine's blocks again, newest first, and tells it what they were offered. Until that is done, an unknown hash gets an error and not null.

**Test.** `entries that bypass the adapter run or are skipped`, which fails on 0.4.0. For old blocks, `one that an earlier release has skipped…` in `kept.test.ts`, and `what_an_earlier_release_has_skipped_can_be_found`.
