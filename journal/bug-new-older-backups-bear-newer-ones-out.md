# Older backups bear newer ones out (open)

**Found by** an independent test of the last fixes to copied folders, which a model ran.

**How it showed.** Six gateways of eight made a transaction final while the replicas were down, and returned on backups of whole machines. Two of those backups were older than the log that the others held.
They bore the other four out, were then given up themselves, and another entry settled at the final index.

**Cause.** A copy that the log has passed counts as a peer with votes. It was made to, since otherwise [a move of all gateways in turn](bug-new-move-of-all-in-turn.md) stopped the chain.
The build between those two changes waited here.

**Why it stays.** No fix was tried. The peers hear the same as in that move, so a fix probably has to make one of the two wait for `vouch`. It takes backups of a whole quorum.

**Test.** `cases/older-backups-bear-newer-ones-out` is expected to fail.
