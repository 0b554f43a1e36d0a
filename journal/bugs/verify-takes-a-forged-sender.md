# `verify` took a forged sender from a leader's promise

**Found by** the second independent test of the clients, as a lead from reading, which a model ran.

**How it showed.** In tests of both clients. A leader could sign a fragment with a transaction that its sender never signed, and `verify` called that promise valid, with the sender.

**Cause.** The check left the sender's signature to the witnesses, and a promise that is only signed has none.

**Fix.** Both clients check the chain and the signature of a transaction that comes with a preconfirmation.

**Cost.** One more signature for each verification.

**Tests.** `api::a_leaders_promise_does_not_vouch_for_a_forged_sender`, and one of that name in TypeScript. I saw both fail without the fix.
