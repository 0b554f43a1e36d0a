# Clients misjudged gateways, and blocked their own waits

**Found by** the tester "clients", a model (N2.2).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A client that waited for `settled` gave its preferred gateway 40 to 70% of its sends. | Any read without an answer rested that gateway, a poll's "not yet" too. | Reads and sends rank the nodes apart. |
| Behind a TCP balancer, a frozen gateway stopped all sends for 12 s. | Only the pipeline's copy of the pool was renewed, and every signing waited for a status over the old one. | A node has one pool. Renewing it repeats the small calls that wait. Signing uses the last reading, up to 8 s old, while the next is taken. |
| 200 ms from its gateway, a quarter of a client's settled payments timed out. | Each fragment took a call, and four ran at once. | Once a block is known, its paths come in batches of 128. |
| Four waits for pruned entries held all turns while the ledger was down. | TypeScript kept a turn through failures. Rust gave it up, but eight old waits would have passed the turns among themselves. | A turn ends with each round of the nodes. Waits whose last call failed get two turns of the four at most. |

More turns lost: any number is too few at some distance, and a browser has six connections.

**Cost.** A node that fails only reads keeps getting sends, until it fails one of those.

**Tests.** `a_node_that_lacks_what_a_read_asks_for_keeps_its_place_for_sends`, `old_waits_that_have_failed_leave_turns_for_a_new_one`, and TypeScript's `overload.test.ts`.
