# E33: a balance, a fate or an expiry came from one stale or lying node

**Found by** this project's own reviews, which listed it as a limit of the TypeScript client. Tests with mock nodes confirmed it, for balances in Rust too.

**How it showed.** A node answered from an old block, with valid proofs. And when no two clocks agreed, TypeScript signed whatever expiry one node
suggested, so that node could hold a transaction back for days.

**Cause.** No proof shows that a block is the latest, and neither client looked at its time.

**Fix.** A block that is over a block time and 5 s old is stale. Both clients then ask the other nodes and take the newest, and never go back below
a height that they have used. If all are old, they say so: `stale` in TypeScript, `is_stale` in Rust, a warning on the command line. TypeScript's `balance`
has nowhere to say it, and throws unless two nodes have answered. Its expiry is capped as Rust's is, [up to a signed schedule](57-slow-clock-stops-send.md).

**A sole node that also lies about its clock.** The [first answer to a fast clock](balance-with-a-fast-clock.md) was to believe the node's, and
its entry said that the client cannot tell the two apart. That holds only for reads: a node that replays the chain 20 s late gives every answer that an honest node gives
to a client whose clock is 20 s fast. But it cannot have a *new* transaction saved in a slot that is over. So before `balance` takes an old block from its only node,
it sends an empty transaction from a new key, and judges the block by the slot of the saved promise. Comparing the block's time with that slot alone would refuse
a chain that runs ahead of the clock, so the block's own tip counts too.

That costs one empty entry in the log each minute, for a client with a fast clock and one node. Calls at once each wrote one at first, and share it since a model's test found that. If that node is a follower, [the gateways take the transaction](balance-from-one-follower.md).

The test is "a client of one node tells its own fast clock from a node that replays the past". It replaces "a fast clock does not keep the balance from a client of one node",
which demanded that the node's clock be believed, and keeps its two assertions. I saw it fail on the code before.

**What stays.** A node can hide a block for its first 5 s, and for longer from a user whose clock is slow.

**Cost.** While the ledger stands still, or the user's clock is fast, each such call goes to every node. With a fast clock and one node,
TypeScript's `balance` threw, which was [a bug of its own](balance-with-a-fast-clock.md).

**Tests.** `api::a_balance_comes_from_the_newest_block_and_never_goes_back`, two in `ledger.test.ts`, and "an expiry rests on two clocks that agree, or on
one node as far as a signed schedule goes". I saw them fail before the fix, the one on TypeScript's `balance` with its check taken out. The last replaces a
test that demanded the only node's word. It has no case.
