# The feed stopped at a deposit on a node without the ledger

**Found by** the tester `apps`, a model, on 0.4.0.

**How it showed.** A gateway could not reach the ledger. It stayed ready and saved transactions, but its feed gave nothing after the next queued message.

**Cause.** `tw_messages` asked only the ledger.

**Fix.** After a second it also asks other gateways, one at a time, and verifies the ledger's signatures on what they give. It calls their public APIs. A new message between nodes
would have needed limits of its own for answers of 280 kB, and no gateway of 0.4.0 would have answered it. The parameter `direct` keeps a question from going in a circle.

The job that keeps each block's messages also stopped for good at a block that the archives had lost. It now goes on to the later ones.

The tester `b-order` then read that a full cache dropped old messages as soon as it got them, so a fetch that outlasted its call helped nobody. It now makes room first.

**Cost.** Such a node gives each block's messages a second late. It needs outgoing TCP to some gateway's URL, and it still learns of no settlement.

**Tests.** `a_node_without_the_ledger_…` in `crates/api/tests/api/feed.rs`, and the case `feed-stops-at-a-deposit-on-a-node-without-the-ledger`.
