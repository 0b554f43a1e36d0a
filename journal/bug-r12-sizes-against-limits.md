# R12: pages and promises against the size limits

**Found by** reading, which a model did. Neither part was run on real processes.

## Pages without certificates: refuted

A gateway serves another 2 MiB from its disk, and up to twice that to reach a certificate. That is exactly the 4 MiB that a message may have, so the suspicion was that the encoding passes it.
It does not: the budget counts 256 bytes for each header, which is more than a header takes. `a_page_without_certificates_stays_within_twice_its_size` holds that, with a page that fills its budget exactly.

## Long final promises: shown, and fixed for `fate`

**How it showed.** A final promise links its fragment to the next checkpoint. With 5,000 fragments between them it is over 1 MiB of JSON, and `fate` failed with "the request is cut short or larger than 1 MiB".

**Cause.** The clients sent the whole promise, though the evidence that a node gathers does not depend on the backing.

**Fix.** Both clients leave a backing of over 1,000 links out of `tw_fate`, and derive the fate from the whole promise themselves, as they always did. `claim` on a kept promise ends by that fate.

**Left.** `tw_claim` needs the backing, so such a promise cannot be handed in as it is. That matters only if a final promise is lost, which takes a sign-off or a lying quorum.

**Cost.** None.

**Tests.** `a_final_promise_that_is_larger_than_a_request_has_a_fate`, and in TypeScript "the fate of a promise with very many links is asked for without them". Both were seen to fail without the fix.
