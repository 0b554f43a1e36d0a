# Why a lying witness can reorder transactions that name no predecessor

J50, still open. It is shown by `the_checks_catch_a_lying_witness_that_reorders_transactions_without_predecessors`, and promise 7 excepts it. This is an argument, and no variant was built.

A user sends A and then B on one connection to an honest gateway G. A witness W sees B before it is saved, and forwards B alone.

## No rule for leaders can stop it

Take two runs. In both, G's messages are slow, and the running slot ends with neither transaction saved.

1. The user sent A and B to G. W lies, and gives B to the next leader as its own user's.
2. The user sent only B, to an honest W. G has nothing to send, or is dead.

B has the same bytes in both, since it names no predecessor. So the next leader and its honest witnesses can see the same in both, for as long as G is slow.
In the second run they must order B, or one dead gateway would stop everybody's transactions. So they order it in the first, and A comes later.

A fix must therefore change what B's bytes say, or keep B from W until A is saved.

| Option | Verdict |
| --- | --- |
| B's bytes name A | That is the predecessor, which exists. Only the user can sign it, so no gateway can add it. |
| G forwards B only once A is saved | It works. A connection then carries one transaction in each round trip, about 30 a second, where streams carry thousands. A payment would also miss its 50 ms behind any other. |
| Witnesses get encrypted copies, and the key with the fragment | W has B as soon as it can check the fragment, which may still be lost. It narrows the window, and moves all checks of signatures into the user's wait. |
| Witnesses store what they cannot read until it is saved | They could not check entries, on which followers and the ledger rely. Five copies would also be worthless without a key that outlives G and the leader. |
| A leader that holds G's stream prefers its order | The attack only needs the leader to lack that stream, and a hub that is W can see to that. |

So one connection cannot have both pipelining and an order that bears a liar, unless its transactions name their predecessors. The clients' ordered senders do.
