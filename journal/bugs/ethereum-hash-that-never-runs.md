# A wallet gets a hash, and its transaction never runs

**Found by** the tester `t-eth`, a model: `transfers-that-declare-spare-gas-get-hashes-and-never-run`,
`skipped-transaction-that-is-sent-again-at-once-is-not-sent` and `send-that-waits-for-room-is-saved-under-the-base-fee`.

**How it showed.** With no fault, 57 of 105 transfers had a hash and never a receipt. So had a repeat of a skipped transaction, and a transfer behind four full blocks.

**Cause.** The pool forgot whatever a block skipped, so each wrong forecast left a wallet waiting. Since 2277e063 a transfer took room only for the gas that it
uses, but a block wants all that it declares. A repeat was answered from a spent entry until its block was final. The fee cap was checked only before the wait for room.

**Fix.** The pool keeps what a final block has skipped, and sends it again in its turn for 30 blocks. Early nonces go by the same rule, and hold their nonce only
while their entry waits in the log. Their repeats are now checked for funds and fee. A transfer waits until all that it declares is free, and a send is judged again after its wait.

**Cost.** A transaction can run up to 30 blocks after the position that was promised for it. The pool is in memory, so a restart of the adapter still drops what is skipped.
An account's new sends wait while its earlier ones lie in the log out of order.

**Two mistakes in this fix** were found by the tester `b-evm`, a model. The pending nonce counted a kept transaction whose cap was under the base fee, so the wallet's next
could not run (`pending-nonce-is-refused-as-too-high`). Blocks of a catch-up counted towards the 30, though nothing can be sent then
(`skipped-transaction-is-dropped-untried-after-its-engine-was-down`). Neither counts now.

**Test.** `evm/test/kept.test.ts`, `a_transfer_waits_until_all_that_it_declares_is_left`, and the tests in `pool/`.
