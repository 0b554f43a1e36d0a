# A lying hub can reorder a connection's transactions

**Open.** Found by a model that checked hubs against each promise. Release 0.5.0 has no hubs.

**How it shows.** A hub sees its neighbours' batches before the leader does. It keeps one back, and forwards that batch's last transaction as if its own user had sent it. That one is ordered first.
Promise 7 said that this takes a lying leader or witness.

**What holds.** A transaction that names its predecessor cannot be overtaken, so ordered senders are safe. Concurrent sends of the clients never had an order.
Only a program that writes plain transactions to one connection relies on it, and there any gateway could already do the same in the slots that it witnesses: 10 of 64. A gateway's batches are now seen by one or two more in each slot, or by all hubs of a heavy one.

**Why it is not fixed.** The leader cannot tell the hub's stream from that of a gateway whose user has sent the later one again.

| Option | Cost |
| --- | --- |
| Encrypt each batch under a key for the slot, which its gateway gives to the eleven on duty | A message to each for each slot, and a cipher on the critical path. Not built. |
| No hubs | [Their gain](../hubs.md) |
| Ignore a hub's own stream | A second liar forwards it. |

So for now the promise names hubs too. That makes it narrower than in 0.5.0, and is no fix.

**Test.** `a_lying_hub_can_reorder_only_transactions_without_predecessors` shows both halves.
