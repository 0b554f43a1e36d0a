# Bug 17: `send` failed with no warning for a payment that was then ordered again

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A sign-off gave a saved promise's index to another entry, while the user could reach only a follower. `send --wait final`
ended with "the promise was broken". The gateway had the transaction ordered again unaided, and the user's second `send` paid twice.

**Cause.** After a broken promise the Rust client submitted again, and that second round began with no doubt. The follower's
`not_a_gateway` then became `Error::Lost`, which was documented as "could not be ordered again".

**Fix.** The doubt belongs to the transaction, as in [bug 16](16-refused-but-ordered.md). `Lost` needs the final log's proof of
expiry. Otherwise the error is `Unknown`, and carries the broken promise, which the command prints for a claim. The client also passes
over a node that answers with the promise that it knows to be broken.

The TypeScript client threw `BrokenPromiseError`, which is true, but its manual said that such a transaction had left the log. The error
has the transaction's bytes and names `outcome`, and the manual says so.

**Cost.** None in speed or format.

**Tests.** `api::a_broken_promise_is_a_failure_only_once_its_transaction_has_expired`, and TypeScript's "a broken promise leads to the
outcome of its transaction". I saw both fail before the fix.

**Case.** `testing/cases/clients/send-says-promise-broken-but-payment-goes-through` passes, with and without `--control`.
