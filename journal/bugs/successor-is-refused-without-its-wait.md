# A successor is refused without its half second

**Found by** the tester `b-order`, a model. It is in 0.4.0 too.

**How it showed.** One gateway refused A as `overloaded`, and another saved it. The first then refused B, which names A, as `predecessor_missing` within milliseconds.

**Cause.** A gateway did not wait for a predecessor that it had lately refused. But clients take a refused transaction to the next gateway.

**Fix.** That exception is gone (`admission/holding.rs`).

**Cost.** If the predecessor is never sent again, its successors hold up their connection for half a second.

**Tests.** `the_successors_of_a_refused_transaction_wait_for_another_gateway_to_save_it`, and the case `successor-is-refused-at-once-after-its-predecessor-was-overloaded`.
