# Reading a balance wrote a transaction

A TypeScript client with one node cannot tell its own fast clock from a node that replays an old block. It asked two gateways, and if it could not reach them,
it had an empty transaction saved to learn the running slot. So a read could add to the log for good, once a minute for each client. A test asserted it.

The proof is deleted. Such a client now fails, and says that the block is old by its clock. That costs an answer only when the clock is wrong and the gateways are out of reach too.

We looked for twins at every place where a client or a command signs or submits. Rust's `balance` and the command warn of an old block and send nothing.
`doctor` asks for a gateway's incarnation through the ledger's `submit`, but the leader answers that from its state, with no entry.
