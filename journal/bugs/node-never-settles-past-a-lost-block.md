# A node never learnt of settlement past a lost block

**Found by** the tester `b-history`, a model. [A first fix](new-follower-reads-the-start-of-the-log-before-it-skips.md) left its case failing.

**How it showed.** The only archive had lost old files. A new follower had the whole final log from its peers, and was ready with nothing settled.

**Cause.** Following the ledger needed three kinds of old file, and tried each for ever: every block that settles something, the epochs since the node's settled log ends, and the block after the last that it had accepted.

**Fix.** When the ledger does not give the next block, the node reads back from the latest as far as it can, and goes on from there. It asks for no epoch of what it holds and the ledger has settled.
A block that settles more of the node's own final log is accepted without the link to the last one.

**Cost.** The node cannot tell a loss from an archive's outage. For entries of the blocks that it has left out, it has to ask the ledger for settled evidence. Passing a gap takes 20 to 30 s.

**Tests.** `nodes_learn_that_their_log_has_settled_…` in `crates/settle/tests/settle/gaps.rs`, and the case `new-follower-never-starts-once-the-archive-has-a-gap`.
