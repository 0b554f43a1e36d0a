# Older backups bear newer ones out

**Found by** an independent test of the last fixes to copied folders, which a model ran.

**How it showed.** Six gateways of eight made a transaction final while the replicas were down, and returned on backups of whole machines. Two of those backups were older than the log that the others held.
They bore the other four out, were then given up themselves, and another entry settled at the final index.

**Cause.** A copy that the log has passed counted as a peer with votes. It was made to, since otherwise [a move of all gateways in turn](move-of-all-in-turn.md) stopped the chain.
So backups from different times could make up a quorum.

**Fix.** A starting copy tells its peers the last slot that it has voted in. If any is older than the longest log, a quorum of copies must have voted in that log's last slot.
A move of all gateways has those, since a quorum votes for each slot that runs. Each gateway compares the slots itself, because the older copy may not know yet that the log has passed it.
The status of a copy that waits names `vouch`.

**An idea that was not built.** Peers could pass on how far they know the log to have come. Here nobody who is left knows of the later run, so that would tell the four nothing.

**Cost.** A move of most gateways but not all, of which some stopped a slot before the rest, can wait for `vouch`. Every file is then as in this bug. The message of a starting gateway grows by up to 9 bytes, and earlier builds cannot read it.

**Left.** Backups of a whole quorum that all reach the last known slot [still pass for a move](cold-backups-between-blocks.md), with or without older ones beside them.

**Tests.** `protocol::older_copies_bear_out_no_fewer_newer_ones_than_a_quorum`, seen to fail without the fix, and the case `older-backups-bear-newer-ones-out`. `move-of-all-in-turn-stops-the-chain` holds the other side.
