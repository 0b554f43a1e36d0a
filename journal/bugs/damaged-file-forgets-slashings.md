# A damaged `ledger.state` reads as "nobody is slashed"

**Found by** an independent test of the operator's tools, which a model ran, as a lead. It was shown in a test, and not on a running chain.

**How it showed.** A gateway whose file was missing waited for the ledger's word on slashings. One whose file was damaged took every gateway for unslashed until it heard the ledger, and so could follow a slashed leader.

**Cause.** The start asked whether the file was there, and not whether it could be read.

**Fix.** A damaged file counts as a missing one. **Cost.** Such a gateway votes only once it has heard the ledger.

**Test.** The settler's test of forgotten slashings in `memory.rs` also damages the file. That was seen to fail without the fix.
