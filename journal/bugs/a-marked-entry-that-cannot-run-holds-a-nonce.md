# A marked entry that cannot run holds its account's nonce

**Found by** a model that put junk with the mark `0xea72` straight into the log.

**How it showed.** A funded account's transaction with 100 gas, or with more than Osaka allows, stayed pending and counted for the `pending` nonce. The wallet's next
payment took the nonce after it, and failed with `nonce too high`. By the code, that lasts for 60 blocks. Anyone who has seen such a refused transaction can put it in the log.

**Cause.** The backlog asked only whether the account could pay. The adapter's other checks were made when it sent, and others' entries never pass there.

**Fix.** What no block could run is dropped when its block is final. One that is only over a small chain's own `gasLimit` is still kept; we have not tried that.

**Test.** "a marked entry that no block can run holds no nonce" in `evm/test/carry.test.ts`, which failed before.
