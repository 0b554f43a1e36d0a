# An alert's series began with its first error

**Found by** `scripts/test-guides`, which waited in vain for `tidewater_api_errors_total` in one run of CI.

**How it showed.** No client of that run had been given an error, so no node had the series. The check had always passed by an incidental error. The alert on spent allowances takes a rate, so it also missed a node's first such refusals.

**Cause.** A cause's counter was made at its first error.

**Fix.** The counter that the alert uses starts at zero.

**Test.** That check of the guides, which no longer rests on chance.
