# The adapter forgets an early nonce that still waits in the log

**Found by** the tester `gwei`, a model, in the fix that lets an early nonce wait.

**How it showed.** An account could pay for two transactions at the real price of gas, but not at both fee caps. The later one came first, and was saved.
Once the earlier one came, the adapter denied the later one and gave its nonce out again.

**Cause.** The adapter sends such a transaction a second time, in its turn, and let go of it at any refusal of that. But the first entry can still run.

**Fix.** It lets go only once the account's nonce has passed it, or after the minute that it keeps any such transaction.

**Cost.** One that really cannot be paid for holds its nonce for that minute.

**Test.** The last part of `a burst that arrives backwards…` in `evm/test/wallets.test.ts`, and the case `adapter-forgets-an-early-nonce-that-still-waits-in-the-log`.
