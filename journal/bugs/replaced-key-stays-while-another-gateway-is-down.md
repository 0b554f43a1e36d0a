# A replaced key kept its seat while another gateway was down

**Found by** the testers `money` and `runbooks`, both models.

## How it showed

One gateway of eight was down, and the owner of another replaced a stolen key. The old key was put into every new epoch. After 25 minutes its lie still took the whole stake.

## Cause

A live key gave up its seat only if the live members exceeded the quorum by two. In a set of eight that is all of them. A key that had missed a turn went with no margin, but the thief decides whether it misses one.

Reading showed three more ways for a stolen key to stay:

- The gateway is leaving, perhaps by the thief's order from before it had an owner. Its new key was then a leaver too and never entered, and a set of eight lets nobody go.
- The new node does not run, and the set is above eight. The old key then went as a live leaver, which needs a spare member.
- Batches come seldom, as on slow lines. Every member is then in doubt at each block, so none counts as live.

## Fix

Under version 6, `crates/inbox/src/sets/retiring.rs` takes replaced keys out before any other change, and does not ask whether they are live. The new set needs only a quorum that has signed since the order.

With two of eight down, that quorum needs the seat itself, and a key can sign nothing in the log before it has a seat. So the ledger puts a new key on the roll call that replicas already answer, and counts it while its last word is at most two blocks old.
The set then loses no member that is up, so the doubt after a wait does not matter to it.

| Option, weighed on paper | Verdict |
| --- | --- |
| Only drop the margin | Passes the case, but with two of eight down the key still stays. |
| Swap on the new node's first word | A node that has stopped since would halt the chain. An existing test forbids that. |
| Let the old key keep its seat and stop convicting | Its thief could then lie for free. |
| Count every new key that answers | Eight new nodes behind one wrong firewall would halt the chain at once. |
| **Count at most two that the log has not tried** | Chosen. More stolen keys than two are more liars than the chain bears. |

Every replica computes the set and signs the epoch. So version 5 cannot have this: replicas of 0.4.0 would seal other blocks, and stored logs would not replay. On such a chain, adopting version 6 needs every member of a set of eight to say that it is ready, which a thief can refuse. It should adopt before it needs to.

## Leaving and joining

Both keep their spare member. I looked at each for a wait that a thief or a dead gateway makes endless.

- A gateway that is down is absent after ten minutes, and then holds up nobody: it is dropped, or a joiner takes its place.
- A leaver still waits for a joiner once the set is down to eight, and while so many members are neither live nor absent that its going would leave a bare quorum. Its stake is safe meanwhile, since it can now replace its key.
- A joiner's stake cannot be slashed before its first slot, and it can leave.

## Cost

A word to the ledger does not show that other gateways can reach the new node. If just a quorum is up and they cannot, the chain waits from the new key's first epoch until the address is mended or another gateway returns. That operator could always stop such a chain by stopping its node.
A new node adds one entry to the ledger's log in each block, for about five minutes.

I saw that a charged key still convicted until the charge ended, and left it, since a thief cannot bring a charge about. A tester [showed that it matters](a-charge-keeps-a-replaced-key-dangerous-for-a-day.md).

## Tests

`crates/inbox/tests/ledger/retiring.rs`, above all `a_replaced_key_gives_up_its_seat_however_many_are_down_while_the_chain_runs`, and the case `replaced-key-stays-while-another-gateway-is-down`.

## A bug in the fix

The tester `ballots`, a model, had the new node and two other gateways die between the order and the next epoch. The two had signed after the order, so the ledger counted them,
swapped the live old key for the dead new one, and the chain stopped (`dead-new-key-takes-the-seat-that-the-quorum-needs`). A member that has missed a turn no longer counts there.
A death that the ledger has not seen yet still does.

My first test had the deaths before the new key's consent, and passed without the fix. `a_new_key_whose_node_has_died_…` has them after it, and failed.

A reader then saw that the live members and those that had signed were counted apart, so each count could include another dead one. They are one count now, which has no test of its own.
