# TypeScript's `balance` always threw with a fast clock and one node

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** With the user's clock 20 s fast and one sound node, every call threw `NoAnswerError`, though one wrong clock must stop no client.
The fix of E33 brought this in, and had listed it as a cost; the release does not have it.

**Cause.** A block's age was judged by the user's clock alone, and an old block needed a second node, which this client could never have.

**Fix.** A client with a single node asks for that node's clock, and takes the block if it is recent by that. An honest node that has fallen behind still
makes `balance` throw. A client with several nodes still needs two answers.

**Cost.** A sole node that serves an old block and also lies about its clock gets an old balance past `balance`, as in the release. The client cannot tell
that from a fast clock of its own: both give the same answers. `query` says `stale` in both.

**Test.** "a fast clock does not keep the balance from a client of one node", which I saw fail before the fix. The mock nodes of "a balance from an old
block needs a second node" also tell the true time, and its assertions are unchanged.

**Case.** `testing/cases/clients/balance-throws-with-one-fast-clock` passes, with and without `--control`, in one run of each.

**Later.** That cost was a wrong answer, and the client could tell after all: [it has a transaction saved](e33-old-evidence.md), and no longer asks for the node's clock.
