# A reporter's reward could go to the deposits' account

**Found by** a tester of 0.4.0, a model, as a lead with no case.

**How it showed.** A report named the key of 32 zero bytes. That account then held more than had been deposited, and nobody could have the reward.

**Cause.** Transfers and withdrawals refuse a key of small order, and reports did not.

**Fix.** They do, before they enter the log. So every version has the fix, and stored logs replay as before. Nodes name their own keys, so no liar is spared.

A claim still pays its transaction's sender, whatever key that is. Somebody who signs as the zero key can thus give its own compensation to that account.

**Cost.** None.

**Test.** `no_reward_goes_to_the_deposits` in `crates/inbox/tests/ledger/consent.rs`.
