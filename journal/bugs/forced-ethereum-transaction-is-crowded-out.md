# A forced Ethereum transaction is crowded out for good

**Found by** the tester "wallets", a model.

**How it showed.** A funded account kept the blocks full with entries that wait from earlier blocks. A transfer that was forced through the ledger's queue found no room, and nobody tried it again. An earlier message that burnt the block's gas did the same.

**Cause.** Waiting entries were offered before a block's messages, and a message was offered once.

**Fix.** From version 8, messages come first. The first that finds no room is deferred to the next block, with all behind it. A block hands on only that message's number, which the engine notes under the block's hash before it becomes the head.
The adapter keeps the messages of at most one final block for this, and reads others from the log again. One that is over the chain's gas limit is skipped, and holds up nobody.

| Option | Why not |
| --- | --- |
| Let smaller messages pass a deferred one | A later nonce would be tried before its predecessor, and lost. The state would be a set with no bound. |
| Share messages among blocks by their declared gas | It needs no note, but unfunded junk would take a block each |
| Let forced transactions exceed the gas limit | 256 messages could ask for 4.3 billion gas, and no stock client would take the block |
| Put the number in the header | It changes the size of `extraData`, which the block's room counts |
| Have adapters send a skipped message as an entry | The censor fills that block too |

**Cost.** A message can be delayed by one block for each message before it. Under a gas limit of 33.5 million, that costs the censor only the messages' fees, and above it also half of each block's gas. A deferred transaction is not called pending, or a stranger could hold its nonce with it.

**Tests.** "forced transactions run first and in their order, through restarts and rewinds" in `evm/test/forced.test.ts`.
