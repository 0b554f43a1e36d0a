# `lookup` gave the lost promise of a node that was cut off

**Found by** reading, which a model did, after the same mistake had [shown in `log`](log-prints-a-lost-branch.md).

**How it showed.** In tests against real API servers and mock nodes, not on whole processes. The first node still had a saved fragment that a takeover had dropped.
Both clients' `lookup` returned its promise, though the second node's final log had another entry there. The command line asked all nodes, but any promise outranked
a node that had none.

**Cause.** A valid promise was taken for a standing one. Only a final promise is.

**Fix.** A promise below final is held against every node. It gives way to a final one, or to one of a later slot. It is dropped if a node proves another final entry at its index,
or a checkpoint that has passed it without growing that long. No node's word drops it.

**Cost.** One more call to each node for a transaction that is not final yet. If none decides it, the call waits up to 5 s for one that is silent. A shorter wait would let a slow link
bring the wrong answer back.

**Tests.** `api::a_lookup_does_not_give_the_lost_promise_of_a_node_that_is_cut_off`, and one of the same name in TypeScript. I saw both fail without the fix.
