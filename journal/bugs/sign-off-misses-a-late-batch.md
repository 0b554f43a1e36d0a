# A sign-off misses a batch that was posted after the start

**Found by** a model that read [the guard of a sign-off](sign-off-takes-an-old-block-for-a-new-one.md).

**How it showed.** Seven gateways of eight lost their disks and started again. The eighth, out of their reach, then posted a batch and died. The ledger went down before its next block, and the seven signed off.
The chain gave a final promise for an index of that batch. When the batch settled, all stopped with status 3.

**Cause.** A gateway asked the inbox for its tip once, at its start, and took that answer at any later time.

**Fix.** With too few disks in reach, it asks at the sign-off, and refuses if it gets no answer or holds less.

**Left.** A gateway out of reach can still post after the sign-off, until the chain's first new batch is in. A sign-off says that such gateways are gone, and [what only they hold is lost](e7-sign-off-loses-held-promises.md). The nodes on the losing branch then stop with status 3.

**Cost.** Such a sign-off needs the ledger's leader at that moment. Its refusal can take 4 s.

**Tests.** The API's `with_too_few_disks_left_a_sign_off_asks_the_inbox_anew`, and the case `sign-off-misses-a-batch-posted-after-the-start`. Each was seen to fail without the fix.
The first replaces the node's `a_second_old_block_does_not_stand_for_the_inbox`, and has its three conditions: no answer, a tip beyond the log, and one at its end.
