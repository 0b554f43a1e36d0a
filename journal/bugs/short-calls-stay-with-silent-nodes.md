# Short calls of both clients stayed with silent nodes

**Found by** an independent test of the clients' fixes, which a model ran, as a lead.

**How it showed.** With three of eight gateways paused and `timeoutMs: 2000`, every `outcome` of one TypeScript client failed (`testing/cases/clients/short-outcomes-never-leave-a-silent-gateway`).
The other two rows showed on a mock clock.

| Call | Cause | Fix |
| --- | --- | --- |
| Rust, any read that is cut off within 5 s, or 20 s for the ledger | A node was left only once its question had failed, and the question was dropped first. | A guard leaves the round's first node if the call is dropped during its turn. |
| TypeScript `outcome` | It has an order of nodes of its own, so that "not yet" costs a node nothing, and threw that away. | Silence also counts in the client's order. |
| TypeScript `lookup`, `stages` | All nodes that had not answered went to the back, also a sound one that was only just asked. That could restore the same order. | The same. A node that fails still goes to the back. |

The guard spares a node that has had under a quarter of the patience, or less than the wait that the question asks for. Otherwise a cancelled race, or a wait for `final`
that times out, would trade a sound node for a silent one. I rejected a guard on every turn on paper, for the same reason. No node's time is cut, so slow lines are as they were.

**Cost.** A Rust call that is cancelled while a distant node is at work moves the client to the next node.

**Left.** Each silent node can still fail one short call. A command starts with its first `--node` each time, so `outcome --timeout` needs over 5 s for each silent one.

**Tests.** `each_short_call_leaves_a_silent_node` and "repeated short calls get past several silent nodes", which I saw fail without the fix.
`a_call_that_ends_leaves_no_node_that_has_not_had_its_time` holds the other side.
