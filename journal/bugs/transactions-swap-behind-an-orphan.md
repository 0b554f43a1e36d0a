# Plain transactions swap places behind an orphan

**Found by** the tester `b-order`, a model, in the change of [where successors wait](../where-successors-wait.md). No release has it.

**How it showed.** A gateway lost its larger packets over a handoff, as one user's chain of successors expired. Plain transactions of the same address were saved out of order, such as 3, 0, 1, 2.

**Cause.** What a client has sent behind an orphan moves to the end of the outbox. The streams to the leaders began anew only if the orphan could still be ordered. Otherwise a lost piece was sent again as empty, and the leader ordered the later pieces that it held.

**Fix.** The streams begin anew whenever something is parked (`outbox/orphans.rs`).

**Cost.** All that waits at that gateway is forwarded again when a forwarded predecessor expires.

`sim --mix crashes --seed 4400000074` showed the same bug. It fails on `da23b00f`, and passes there with this one condition changed. The two traces agree until the takeover that ordered the transactions.

**Tests.** `what_moves_in_the_queue_for_an_orphan_goes_in_a_new_stream`, and the case `plain-transactions-swap-behind-an-orphan-at-a-handoff`.
