# A cheaper rival of an early Ethereum nonce gets a hash too

**Found by** a model that read the backlog. It was shown in a unit test, and not on real programs.

**How it showed.** An early transaction has its hash, and then its account is drained. A lagging adapter sends a cheaper one with the same nonce, which gets a hash as well.
If the account is paid before their turn, the engine runs the first, since that still waits in the log.

**Cause.** Only a rival that the adapters keep stood in the way of a hash, and they do not keep one that cannot pay. The engine has no such rule.

**Fix.** Any rival that waits earlier in the log stands in the way (fdc510e6). No block changes.

**Test.** `a_cheaper_rival_gets_no_hash_while_an_early_one_cannot_pay`. It failed before.
