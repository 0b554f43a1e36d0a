# The live page said that nothing had been sent through a busy gateway

**Found by** the tester "ledger" of 0.6.0's bug round, a model.

**Cause.** The card "Time to save" comes from `/metrics`, which only monitors may read. The page parsed the refusal as metrics with no samples.

**Fix.** After a refusal the card says who may read the times. It calls a gateway idle only after two readings.

**Options that lost.** Giving everyone the times: that would undo the limit on metrics.

**Tests.** The page's `a gateway whose metrics are refused is not called idle`, and the case `live-page-says-nothing-was-sent-through-a-busy-gateway`.
