# Kept transactions are dropped without a chance to run

**Found by** the tester `t-clients`, a model: `later-nonces-of-one-wallet-get-hashes-and-are-dropped-untried` and `skipped-transaction-is-dropped-after-its-gateway-was-down`.

**How it showed.** Of one wallet's 150 heavy calls, 51 to 70 had a hash and were dropped, though every earlier nonce ran. So was a skipped transaction whose gateway was down for 74 s.
Sends that had waited for their account's turn were told that a sound engine had not caught up.

**Cause.** The 30 blocks ran on unless the pool knew the reason for a wait, and it knew only two: room and the engine.

**Fix.** They begin anew after any failure that is not the transaction's own, and while the nonces before it have no gap and are being used. A read of a current engine gets its own time.

**Tests.** `a_transaction_is_kept_for_as_long_as_the_nonces_before_it_are_running` and `only_its_own_faults_use_up_a_kept_transactions_blocks`.
