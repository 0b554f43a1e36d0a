# Bug 21: the live page showed a forged sender and payload as settled

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A preconfirmation with an edited `transaction` was pasted into an honest node's page. It said "Settled" above the edited
sender and payload.

**Cause.** The page took the bytes from the paste, and nothing hashed them.

**Fix.** The page shows only the bytes that the node's log has for the id. Pasted ones are passed to `tw_claim`, where the ledger checks
them. The same mistake showed a pasted promise's position before the node had verified it, and left it there after the node's refusal. That waits
for `tw_fate`.

I first meant to hash the paste in the page. But browsers offer `crypto.subtle` only on `https` and localhost, and nodes serve plain `http`.

**Cost.** A lost transaction that is not in the log shows no sender or payload.

**Test.** "an edited preconfirmation shows nothing that the log lacks", in `crates/api/page/test/page.test.ts`. I saw it fail on the released program.

**Case.** `testing/cases/clients/live-page-shows-forged-payment-as-settled` passes, with and without `--control`.
