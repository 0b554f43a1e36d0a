# R12: pages and promises against the size limits

**Found by** reading, which a model did. Neither part was run on real processes.

## Pages without certificates: refuted

A gateway serves another 2 MiB from its disk, and up to twice that to reach a certificate. That is exactly the 4 MiB that a message may have, so the suspicion was that the encoding passes it.
It does not: the budget counts 256 bytes for each header, which is more than a header takes. `a_page_without_certificates_stays_within_twice_its_size` holds that, with a page that fills its budget exactly.

## Long final promises: shown, and fixed for `fate`

**How it showed.** A final promise links its fragment to the next checkpoint. With 5,000 fragments between them it is over 1 MiB of JSON, and `fate` failed with "the request is cut short or larger than 1 MiB".

**Cause.** The clients sent the whole promise, though the evidence that a node gathers does not depend on the backing.

**Fix.** Both clients leave a backing of over 1,000 links out of `tw_fate`, and derive the fate from the whole promise themselves, as they always did. `claim` on a kept promise ends by that fate.

`tw_claim` needs the backing, since it decides the rate and who is liable. So a claim has a path of its own, `POST /claim`, which takes that one call with up to 8 MiB.
Both clients use it above 1,000 links, and the live page above 1 MiB. Claiming without the backing would have paid a hundredth. The test is
`a_lost_final_promise_that_is_larger_than_a_request_is_paid_as_saved`, which I saw fail with the claim sent to `/`.

**Left.** Past 20,000 links a claim [may still not fit](final-promise-too-long-to-claim.md).

**Cost.** None.

**Tests.** `a_final_promise_that_is_larger_than_a_request_has_a_fate`, and in TypeScript "the fate of a promise with very many links is asked for without them". Both were seen to fail without the fix.
