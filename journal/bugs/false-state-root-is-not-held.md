# A false state root became payable beside an honest attester

**Found by** a tester of withdrawals, a model, by reading. No release has it.

**How it showed.** A majority signed true withdrawals with a false state root, for a slot that the honest attester's engine had not reached. The manual says that such a result is held. It became payable.
Nothing false could be paid by it, but users check balances against that root.

**Cause.** Beyond its engine, an attester took a result for checked once the withdrawals were a prefix of its own. That is meant for slots before its engine's start, which it will never reach.

**Fix.** Beyond its engine a result is either false or unchecked.

**Cost.** A slow attester now also holds results with no new withdrawal.

**Test.** `a_false_state_root_beyond_an_attesters_engine_is_held_though_its_withdrawals_are_true` in `crates/inbox/tests/ledger/withdrawals.rs`. It failed without the fix.
