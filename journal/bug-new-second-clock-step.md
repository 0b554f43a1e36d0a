# A second step of the clocks makes one slot last minutes (open)

**Found by** an independent test of the last fixes to the chain's time, which a model ran. [The fix of E20](bug-e20-wrong-clocks.md) caused it.

**How it showed.** All gateways' clocks stepped 100 s ahead of the ledger's, which the chain followed, and then to 210 s. The chain fell back to the ledger's time, and one slot lasted 100 s. Saving went on.

**Cause.** `Clock::stand_in` takes the log to have followed the clocks only if it is nearer to them than to the ledger's time.

**Why it stays.** No fix was tried. One might count any lead of the log beyond a head start as having followed. The fix that caused it stays, since saving stopped without it.

**Test.** `cases/second-clock-step-makes-one-slot-last-minutes` is expected to fail.
