# Gateways on a forked log give promises for good

**Found by** a model that read [the stop of a contradicted node](contradicted-final-log.md), after an independent test, also by a model, had seen such gateways answer 20 s after a fork.

**How it showed.** All gateways came back on backups that had been vouched for. They got the ledger's blocks, but went on from the backups before they had read the settled log.
None stopped. They gave saved and final promises that could never settle, also with the whole ledger back.

**Cause.** A block whose tip is beyond the final log waits in the store. If the log then passed that tip on another branch, the store logged an error and dropped the block.
Only a block that came after the fork stopped a node, and none that settles anything can come: the inbox refuses the branch.

**Fix.** The store tells the node, which stops with status 3.

**Left.** A gateway learns of a fork from a block, so it goes on until one has reached it.

**Cost.** None.

**Tests.** The store's `a_log_that_passes_a_waiting_block_on_another_branch_is_reported`, and the case `forked-gateways-give-promises-for-good`. Each was seen to fail without the fix.
