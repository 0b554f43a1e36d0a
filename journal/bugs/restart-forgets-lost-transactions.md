# A restarted gateway did not have its lost transactions ordered again

**Found by** a second independent check of clients' records, by reading, which a model did.

**How it showed.** A gateway promised a transaction and restarted. If the fragment then lost, or had lost meanwhile, the gateway claimed for the promise, but the transaction expired.
Promise 9 says that it goes to the next leader with no action by its sender.

**Cause.** The outbox, which resends, lives in memory. The folder `promises` had the bytes, and only claiming read them.

**Fix.** At its start a gateway gives the protocol all transactions of its records, in the order of the log and before any new submission. They join the outbox as saved in their
fragments, so the code that recovers any lost fragment recovers them, in their old order. Submitting them like new ones was simpler, but a gateway that is catching up refuses those,
and a new transaction could overtake them.

The records are complete because [a promise is synced before it leaves](e15-promise-leaves-before-its-record.md).

A record used to go as soon as its claim was accepted, so a restart after that still forgot the transaction. That was found by an independent test of these fixes, which a model ran (`testing/cases/slashing/lost-transaction-forgotten-by-a-restart-after-its-claim`).
It stays until its transactions have expired, which `a_record_that_is_claimed_for_outlives_a_restart_until_its_transactions_have_expired` holds.

**Cost.** One more input to the protocol. A start parses the transactions of the last second or so, or of all that is in doubt. The simulators' restarts do not give this input.

**Tests.** `protocol::what_an_earlier_process_promised_goes_to_the_next_leader_if_it_loses_before_or_after_the_restart`, which I saw fail with the input ignored, and
`node::a_new_process_has_the_promised_transactions_in_the_order_of_the_log`.

**Case.** `testing/cases/saving/promise-forgotten-by-a-gateway-killed-right-after-it` passes, with and without `--control`. On the programs from before, the payment was never ordered and nobody claimed.
