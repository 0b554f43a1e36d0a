# A node whose final log is contradicted does not stop

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** Seven of eight gateways came back on backups and settled other entries at indexes that had been final. The eighth and a follower went on serving the dead branch as final.
Once the ledger was far ahead they skipped to it, deleted their old segments, and served other entries as final. The manual promises an exit with status 3 that keeps the evidence.

**Cause.** The protocol notices a rival checkpoint only if it connects to the node's own. A branch that forks below that never connects, and looks like a gap. And a skip ahead never asked where the node's log led.

**Fix.** The first page that a node reads from the ledger must follow its own checkpoint, or the node stops with status 3. It reads that page before a skip ahead too.

**Cost.** One page from the ledger for each skip. Without the ledger such a node still only falls behind, and says that it is not ready.

**Test.** `a_node_whose_final_log_the_ledger_contradicts_is_stopped_and_does_not_skip_ahead`, seen to fail without either check.

In `testing/cases/saving/contradicted-final-log-never-stops-the-node` both nodes exit with status 3. In its control neither does.
