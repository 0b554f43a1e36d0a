# A final promise can be too long to claim

**Found by** [reading](r12-sizes-against-limits.md), which a model did. What this page leaves open was closed later: leaders and witnesses stop 16,384 fragments past a checkpoint. Empty openings and closings are exempt, or no new checkpoint could form. A node that has missed checkpoints can still have longer evidence, so the wait below stays.

**How it shows.** A final promise has a link for each fragment up to its checkpoint. After some ten minutes without one, a claim for it passes 8 MiB. Depending on the digits, that is at 25,000 to 35,000 links.

**Fix, in part.** A user who waited for `final` traded a saved promise for that one. Now `tw_submit` and both clients wait on until the entry has settled if the promise has over 20,000 links, which always fit.
If that times out, the clients give the saved promise. That is paid at the same rate, and its gateway claims for it unasked.

**Open.** `tw_promise`, `lookup` and `outcome` still give the long promise, and its holder cannot claim with that alone. `a_claim_for_a_final_promise_with_40_000_links_fits_a_request` is expected to fail.

| Idea that lost | Why |
| --- | --- |
| A larger request | 40,000 links pass what one client may hold of the buffers. |
| The claim in Borsh | The ledger's own 8 MiB then end at 73,000 links. The protocol allows ten times that, so only a claim in parts would do, which is a new rule of the ledger. |
| No read gives such a promise | Subscriptions check their entries with it, and would fail until the ledger has a block. |
| Claim without the links | That pays a hundredth. |

**Cost.** After such a pause, a wait for `final` takes up to a block longer, and needs the ledger.

**Tests.** `a_wait_for_final_gives_no_promise_that_is_too_long_to_claim`, its namesake in TypeScript, and `the_longest_promise_that_a_wait_gives_fits_a_claim`.
