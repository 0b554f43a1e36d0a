# Bug 15: a transfer was called refused though it paid

**Found by** three independent tests, which models ran: of the clients, of the ledger and of the public interface.

**How it showed.** An answer was lost, and the client sent the order again. If the order had emptied the account and a block had passed,
the ledger said "the key has no account". If another order had followed, it named the next nonce. The command printed either as a refusal.

**Cause.** The ledger knew a repeat only by the account's last order, and forgot that with the account.

**Fix.** [Verdicts are kept by id](13-equal-transfers-paid-once.md), apart from the accounts. I closed two more ways to the same answer,
which I found by reading:

- A copy that was held up on its way could run after a later copy had been refused for lack of funds. So refusals are kept too.
- A deposed leader could refuse from its old state. So a leader confirms its majority before it answers.

**Cost.** As for bug 13. A refused order takes a place among the verdicts.

**Tests.** `tidewater::a_transfer_whose_answer_is_lost_learns_that_it_has_paid`, which I saw fail on the released program, and in `inbox`,
`a_verdict_outlasts_its_account` and `a_late_copy_of_a_refused_order_is_refused_too`. The deposed leader has no test.

**Cases.** `testing/cases/clients/transfer-of-everything-says-refused-but-pays` and `testing/cases/clients/paid-transfer-refused-when-repeated` pass, with and without
`--control`. The answer's bytes are unchanged, and a counter on the second case's rule showed that it still drops them (5 packets).
