# A liar cut its victim's pay to a hundredth by claiming first

**Found by** the independent test of the ledger, which a model ran.

## How it showed

A slashed leader claimed for its own user's saved promise with the receipts left out. The first window paid 100,000. The holder's late claim
with the receipts was answered `true` and recorded nothing, though 10,000,000 were due and the pool was nearly full.

## Cause

Anyone may claim, and a claim for a saved promise replaced one for a signed promise only while that was unpaid.

## Fix

It replaces a paid one too. The ledger remembers what was paid, and the window that pays the saved claim credits the difference. The record's `paid` is
then the sum. If no stake is open, the saved claim is refused as `WindowClosed` and not as a repeat, so `tw_claim` does not call it recorded, and looks for others to blame.

Stored entries must replay as they ran, so the new rule is a new command, and the old one keeps its effect. [The clients' half](r5-saved-claim-never-sent.md) was a bug of its own.

Paying the whole saved amount on top would have needed no new state, but a transaction would then be paid twice for one slot, and the records would not add up to the pools.

## Cost

One appended command, and a table at the end of the ledger's snapshot. Between the two payments the record shows no `paid`. The difference comes with the
late window, so up to a day later, and out of what the first has left, which is at least a fifth of the pool.

## Tests

`a_saved_promise_is_paid_in_full_and_no_more_though_it_was_paid_as_a_signed_one_first` in `crates/inbox/tests/ledger/late.rs`. It failed under the old rule.
The case `saved-promise-paid-at-the-signed-rate` is right, and so is its control. It does not wait for the late payment.

Two older tests expected `AlreadyClaimed` for a saved claim after a paid signed one, when every window had closed. They expect `WindowClosed` for it, and `AlreadyClaimed` for a repeat of the signed one.
