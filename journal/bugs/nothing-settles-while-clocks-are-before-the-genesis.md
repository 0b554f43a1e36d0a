# Nothing settled while all clocks were before the genesis

**Found by** the tester `t-record`, a model, in 0.4.0.

**How it showed.** All clocks of a running chain went back to before its genesis time. Saving and posting went on, and no block was sealed until the clocks were right again.

**Cause.** Ledger time followed them. Blocks are due by periods that count from the genesis time, so none is due before it.

**Fix.** Ledger time that has passed the genesis follows no step to before it, running or at a start, and keeps its course. A rule of version 6 that made blocks due there was written at the same time. No command could reach it, so it was removed with its test.

**Cost.** A ledger that wrong clocks have taken past a genesis that is still to come stays ahead until that time has really come.

**Test.** `it_never_goes_back_to_before_the_genesis`. The case is `nothing-settles-while-clocks-are-before-the-genesis`.
