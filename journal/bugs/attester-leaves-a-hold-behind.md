# An attester ended well, and left all withdrawals held

**Found by** a tester of withdrawals, a model. No release has it.

**How it showed.** `tidewater attest` whose engine failed to start held a result, and ended with status 0. From then on nothing later became payable, and no supervisor saw a failure.
One that had caught up before its input ended left its hold too.

**Cause.** A start knows nothing, so it holds whatever is halfway through its delay. Its end did not look at holds. And it learnt of its own hold only from the next block, so it could not lift it before that.

**Fix.** It remembers its last hold, and lifts it as soon as it can. If one stands when it ends, it fails, and says from which slot on and what ends that.

**Cost.** None.

**Tests.** `an_attester_lifts_a_hold_that_no_block_shows_yet` in `crates/inbox/tests/ledger/withdrawals.rs`, and the case `attester-ends-well-while-it-holds-all-withdrawals`. Both failed without the fix.
