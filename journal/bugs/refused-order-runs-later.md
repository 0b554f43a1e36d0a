# An order that was refused for want of an account could run later

**Found by** reading, which a model did. It was listed as a known issue with no test.

**How it showed.** A key's account is emptied and forgotten while an order of it is on its way. The ledger answers `NoAccount`, and the command prints "refused". Once the key is paid again, a delayed copy runs, and so does a retry with the same id.

**Cause.** That refusal left no verdict, and the new account could open under the very nonce that the old one had had. Reading on showed the same mistake twice more. A refusal that was dropped from the last 16,384 verdicts left nothing behind. And the client
reported an id from the account's future as refused, though it can run once the nonce gets there.

**Fix.** Each block raises the nonce with which accounts open, so a new account's is above every nonce of an earlier one. The ledger remembers that opening nonce, and refuses an id from below it that has no verdict. That answer is the same before and after
the key is paid, and needs no record. Dropping a refusal uses up its nonce if that is still unused, and the account's ids up to it are `Forgotten`. The client reports as unknown whatever is no verdict.

Keeping a verdict for each `NoAccount` was dropped on paper: keys without money could then write to Raft's log, and push everybody's verdicts out.

**Cost.** 48 bytes an account in the snapshot, which has version 4. The rules begin with the first block of the appended `Seal`, so stored logs replay as they did. An order that never arrived before its account was forgotten has to be given anew.

**Tests.** `an_order_that_was_refused_for_want_of_an_account_stays_refused_once_there_is_one` and `a_refused_order_does_not_run_once_its_verdict_is_dropped` in `crates/inbox/tests/ledger/orders.rs`. Both were seen to fail with the seal before. It was not shown on real processes.
