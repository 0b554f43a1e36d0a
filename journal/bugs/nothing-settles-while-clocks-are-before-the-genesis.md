# Nothing settled while the clocks were before the genesis

**Found by** the tester `record`, a model.

**How it showed.** All clocks of a young chain were set back by an hour. Saving and posting went on, and no block was sealed.

**Cause.** A block is due when the count of block times since the genesis changes, and that count stopped at zero.

**Fix.** Under version 6, a chain that has had a block after its genesis time goes on counting before it. Every replica checks whether a block is due, so version 5 stays as it was.

**Cost.** None. A chain that is started ahead of its genesis time still waits for that.

**Tests.** `blocks_keep_their_pace_while_the_clock_is_set_back_to_before_the_genesis` in `crates/inbox/tests/ledger/batches.rs`, and the case of this file's name.
