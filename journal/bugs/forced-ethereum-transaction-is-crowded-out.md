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

**The first fix was incomplete**, as the tester "b2", a model, found before its release. It deferred on the gas that a message asked for, before any check. So 40 pairs of a transfer and unfunded junk held a transaction back for 40 empty blocks.
Now a message is deferred only if half of the block is really used, and it passes on a copy of the state. In an emptier block it runs whatever it asks for. An engine that restarts executes its last blocks by the same rule.

| Option | Why not |
| --- | --- |
| Only check validity first | Under a gas limit of 2^24, valid transfers that ask for all the gas still take a block each, for 21,000 gas |
| Try it, and defer it if the gas that it used does not fit | A contract can burn gas in the trial, which is free, and none in the next block |
| Count a block that defers as full | The censor raises everybody's base fee for 21,000 gas a block |

**Cost.** Each block of delay costs the censor half a block's gas. Under a gas limit of 2^25, a block can do up to one and a half times its limit of work, and a stock validator refuses a block where a transaction asked for more than was left. Its `gasUsed` stops at the limit. A deferred transaction is not called pending, or a stranger could hold its nonce with it.

**Tests.** "forced transactions run first and in their order, through restarts and rewinds" and "only gas that was used holds up forced transactions" in `evm/test/forced.test.ts`.
