# A sign-off took an old block for a new one

**Found by** the third independent test of the operator's tools, which a model ran.

**How it showed.** All gateways had lost their disks, and the inbox had a batch that was in no block yet. A stale replica started, and then a current one, with the third away. The sign-offs went through, and the chain went on from below that batch.
When it settled, every gateway stopped with status 3.

**Cause.** A gateway waited for a block above the first that it had seen. Two old blocks from two replicas met that.

**Fix.** Its final log must also reach the inbox's tip, as the ledger's leader has told it since the gateway's start.

**Cost.** None: a new block needs a leader too.

**Test.** The API's `with_too_few_disks_left_a_sign_off_asks_the_inbox_anew`, since the gateway [asks at the sign-off](sign-off-misses-a-late-batch.md). The case is `sign-off-takes-an-old-block-for-a-new-one`.
