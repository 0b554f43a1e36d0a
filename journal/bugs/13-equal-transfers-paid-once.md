# Bug 13: equal transfers at once all printed "Paid", and only some were made

**Found by** three independent tests, which models ran: of the clients, of the ledger and of the public interface.

**How it showed.** Four `tidewater transfer` commands of one amount to one key started together, with no fault. Of 20 that printed "Paid",
7 had paid.

**Cause.** An order was signer, nonce and action. Commands that read the same nonce signed the same bytes, and the ledger answers a repeat
with plain success.

**Fix.** An order has an id, and the ledger gives each id one verdict (`crates/inbox/src/orders.rs`). It looks for the id before it looks at
the nonce. So `WrongNonce` proves that this order has not run, also after a lost answer, and the client signs it again under the next nonce.
[Bugs 14](14-retry-pays-again.md) and [15](15-paid-transfer-refused.md) have the same fix, and so have `gateway register` and the other orders.

**Designs that I dropped, on paper.**

| Design | Fails because |
| --- | --- |
| a salt in the order | After a lost answer and one more order of that key, nobody can tell who used the nonce. |
| `--nonce N` as the retry | If another order took N, the retry must move on. Run twice, it then pays twice. |
| an `Action` that wraps another | The type is recursive, so a stranger could overflow the decoder's stack. |
| a block height in the id, to date it | A flood of orders would push the limit past the present, and shut out new ones. |

**The bound.** The ledger keeps the last 16,384 verdicts. An id holds the account's nonce at its making, from which the ledger knows whether
that order's verdict could have been dropped. If so it says `Forgotten` and runs nothing, and the outcome stays unknown.

**What stays.** A stored order with no id has its old effect, since replay needs that. From 0.4.0 on, replicas refuse a new one before Raft.

**Cost.** New variants, all appended: `Request::NamedOrder`, `Command::NamedOrder`, `Outcome::Refused` and `Rejection::Forgotten`. The
ledger's snapshot has a new version, up to about 2 MB larger; older ones still open. Blocks are unchanged. The leader confirms its majority once
more for each order.

**Tests.** `tidewater::equal_transfers_that_sign_under_one_nonce_each_pay` holds one command's order back until an equal one has run. I saw
it fail on the released program. The rules are in `crates/inbox/tests/ledger/orders.rs`, which cannot be built without the fix.

**Cases.** `testing/cases/clients/transfers-at-once-all-say-paid-but-one-is-made` and `testing/cases/clients/equal-transfers-reported-paid-but-paid-once` pass, with and
without `--control`. All 20 and all 40 commands paid.
