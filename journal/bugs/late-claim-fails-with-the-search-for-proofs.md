# A late claim failed with the search for proofs

**Found by** a model that read [the fix for prompt claims](prompt-claim-waits-a-day-beside-an-earlier-slashing.md).

**How it showed.** `tw_claim` failed if the ledger could not give the settled fragments around the promise, though a late window would have taken the claim. It could also search twice.

**Cause.** That fix put the search before the claim, and passed its errors on.

**Fix.** A search that fails no longer keeps the claim back, and one that has worked is not repeated. The claims within one block share one query of the penalties.

**Cost.** If the failure was a passing one, the claim is paid a day later than a retry might have had it paid.

**Tests.** `a_late_claim_is_taken_though_the_search_for_proofs_fails` and `the_claims_within_one_block_share_a_query` in `crates/api/tests/api/charges.rs`.
