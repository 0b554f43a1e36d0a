# A charge kept a replaced key dangerous for a day

**Found by** the tester `claims`, a model.

**How it showed.** A witness was charged for a sign-off, and its owner replaced its key. Long after the old key's usual lock, its lie took the whole stake.

**Cause.** A charge finds the stake through the id that it lists. So it kept that id registered and locked for its late window, and any registered id convicts.

**Fix.** Under version 6 a charge locks the id that has the stake. The old id stays registered for the charge, but convicts only until its own lock has ended. A key whose lock a charge has lengthened already gets a new one when it is replaced.
Removing the id was dropped on paper: slashings, refunds and later proofs for the charge all look it up. Locks are in each block's state, so version 5 stays as it was.

**Cost.** A charged liar can escape a late proof by replacing its key, as any other liar can by leaving.

**Tests.** `a_charge_holds_the_stake_and_does_not_keep_a_replaced_key_dangerous` in `crates/inbox/tests/ledger/retiring.rs`, and the case of this file's name.

## A key that was charged before the adoption

The tester `ballots`, a model, had a key charged and replaced under version 5, and then adopted version 6. The day's lock stayed, and a lie took the whole stake.
Under version 6 each block now cuts a replaced key's lock to its usual length. `retiring::a_lock_that_a_charge_has_lengthened_under_version_5_…` failed before that.
The case is `replaced-key-stays-dangerous-if-charged-before-version-6`.
