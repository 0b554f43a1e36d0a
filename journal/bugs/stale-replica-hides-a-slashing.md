# After the upgrade from 0.2.0, a stale replica hides a slashing

**Found by** an independent test of the fixes, which a model ran.

**How it showed.** A replica was down when a gateway was slashed under 0.2.0. At the upgrade it started first, and served its old block. The slashed gateway led each of its slots until the other replicas came.

**Cause.** A node that [has forgotten the slashings](slashed-gateway-leads-after-an-upgrade-while-the-replicas-wait.md) took any block that names none as the ledger's word, however old it was.

**First fix.** A block whose tip was below the node's own settled log was no such word. The third independent test of the operator's tools, which a model ran, got past that with a chain that was waiting, whose blocks all have one tip.

**Fix.** No block is such a word. The node asks the ledger's leader, and if there is none it asks again at the next block. Any leader's answer ends the wait, so the check cannot stop a chain whose ledger runs.

**Cost.** At the first start after the upgrade from 0.2.0, saving waits until the ledger has a leader, even if nobody is slashed.

**Tests.** `only_the_ledgers_leader_has_the_word_on_forgotten_slashings` in `crates/settle/tests/settle/memory.rs`. It replaces the first fix's test, which let a block with the node's own tip pass.
The cases are `slashed-gateway-leads-after-an-upgrade-beside-a-stale-replica` and `slashed-gateway-leads-after-upgrading-a-waiting-chain`.
