# The live page never offered to claim a loss that nobody had reported

**Found by** the second independent test of the clients, which a model ran.

**How it showed.** After a sign-off whose gateway was gone, the page said that no stake was open, and hid its button. `tidewater claim` with the same file was paid at once.

**Cause.** A fate stays `lost` until a claim makes a node look for who is to blame. Both clients know that, and the page offered a claim only for `claimable`.

**Fix.** It offers one for `lost` too, and tries a second time, since the first call only opens the stake. The same tester read that the page could not ask for the fate of a very long final promise:
it sends those to [the path for long claims](r12-sizes-against-limits.md), which takes `tw_fate` as well. No test runs the page with such a promise.

**Cost.** The button also shows where no claim will succeed. The node then says why.

**Test.** The page's "a broken promise is followed to its compensation" begins at `lost`. I saw it fail with the old condition.

**Case.** `testing/cases/clients/live-page-never-offers-to-claim-an-unreported-loss` passes, with and without `--control`.
