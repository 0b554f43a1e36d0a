# The Rust client gave up on `expiry_too_far`

**Found by** a review of the fixes, which a model did.

**How it showed.** The error has [a retry time of 2 s](documents-contradict-the-api.md). TypeScript tried again, and Rust ended at once as unknown.

**Cause.** Rust took a refusal's retry time from the protocol, which counts only signs of load.

**Fix.** It takes it from the API's table.

**Cost.** A transaction whose expiry is far ahead is offered until the timeout.

**Test.** `an_expiry_that_is_too_far_ahead_is_worth_another_try` now also sends through the client. Two tests that used this refusal as one that is for good use `bad_signature`.
