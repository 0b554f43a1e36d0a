# Gateways claim for one fragment at a time

**Found by** the tester "stress", a model: `claims-miss-the-first-window-when-the-ledger-is-far` (K78).

**How it showed.** With 300 lost fragments and a far, lossy ledger, 3 to 37% of the saved promises were unpaid when the first window closed.

**Cause.** Each fragment's claims were one request, which waited for its commit. In the round that first saw the loss, each fragment also reported its offender again, since the round's view of the ledger was a block old.

**Fix.** A round gathers the claims of one slot and level into requests of 1 MiB, and sends each kind of proof against an offender once.
The ledger reads only 16 epochs for a request, and a larger request can name more. So a claim whose winner's epoch was not read is tried again, where it used to be given up.

**Test.** `the_claims_for_hundreds_of_lost_fragments_take_a_few_requests`, at a real inbox. It took 301 requests before, and now takes at most 3. It has one proof, so it does not show the repeated reports, and no test has 17 epochs.
