# A lying hub could reorder a connection's transactions

**Found by** a model that checked hubs against each promise. No release had it.

**How it showed.** A hub was a gateway off duty, and saw its neighbours' batches before the leader did. It kept one back, and forwarded that batch's last transaction as if its own user had sent it. That one was ordered first.
Promise 7 says that this takes a lying leader or witness. For a while we narrowed the promise instead, which was no fix.

**Cause.** Whoever can read a transaction can submit it. Batches already had their gateway's numbers and tag, and the hub changed neither. The leader cannot tell its stream from that of a gateway whose user has sent the later one again.

| Option | Cost |
| --- | --- |
| Ignore a hub's own stream | A second liar forwards it. |
| Encrypt each batch under a key that its gateway gives to the eleven on duty | A message to each for each slot, a race between key and batch, and state in the checks that have none. Not built. |
| No hubs | At 20% loss, 1.4 ms at the median and 4.6 at p99, and a quarter more work on duty |
| **Witnesses are the hubs** | They get a copy of every batch anyway, so nobody new sees one. [The waits are the same](../witnesses-as-hubs.md). |

**Test.** `no_liar_off_duty_reorders_a_connection_and_no_hub_a_successor` has every gateway off duty try it.
