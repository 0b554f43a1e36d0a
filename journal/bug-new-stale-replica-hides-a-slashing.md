# After the upgrade from 0.2.0, a stale replica hides a slashing

**Found by** an independent test of the fixes, its find 1, which a model ran.

**How it showed.** A replica was down when a gateway was slashed under 0.2.0. At the upgrade it started first, and served its old block. The slashed gateway led each of its slots until the other replicas came.

**Cause.** A node that [has forgotten the slashings](bug-slashed-gateway-leads-after-an-upgrade-while-the-replicas-wait.md) took any block that names none as the ledger's word, however old it was.

**Fix.** A block whose tip is below the node's own settled log is no such word. The node asks the ledger's leader, and if there is none it waits for a later block, which any replica may serve.
Any leader's answer ends the wait, so the check cannot stop a chain whose ledger runs.

**What stays.** The age is judged by the tip. If nothing settled between the replica's last block and the upgrade, that block still passes, though a later one may have a slashing.

**Cost.** At the first start after the upgrade, saving waits while only stale replicas are up.

**Tests.** `a_block_below_the_nodes_settled_log_is_no_word_on_forgotten_slashings` in `crates/settle/tests/settle/memory.rs`, which was seen to fail without the fix.
The tester's case, `cases/slashed-gateway-leads-after-an-upgrade-beside-a-stale-replica`, is right, and so is the one in which the replicas wait. Each ran once, without its control.
