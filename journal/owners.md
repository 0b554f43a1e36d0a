# Owners, and replacing a node's key

## The problem

In a model's trial as a user, a copy of a gateway's key and configuration moved the whole stake to another account in 17 minutes. Changing a key meant
leaving and registering anew, and an overlap took a second stake and another name. [The manual](../docs/operating/owners.md) has what was built (`c294f008`).

The options below were weighed, and only the chosen ones built. They differ in what can go wrong, and not in anything that a run would measure.

## A key for each epoch, or an id for each key

[The plan](formats-of-rules-5.md) was that a gateway keeps its id, and that `Member.key` differs between epochs under version 5.

| | A key for each epoch | **A new id under the same stake** |
| --- | --- | --- |
| Verifiers | Each look-up of a key needs a slot: in the rules, the relay, both clients and the audit | unchanged |
| Chains | version 5 only | any |
| A takeover across the change | One seal speaks for the old set and the new. The new key must then report what the old one armed and witnessed, or the walk counts a blank seal as a denial. | One member has left and one has joined, which the model check and the simulator already cover. |
| A lost machine | The new key needs a horizon and has no record, as after a lost disk | The new key has never signed. |
| A move at the same time | The incarnation would have to pass from key to key | Incarnations are by key, so there is no race. |
| The operator | one process that holds two keys, or two processes | two processes for six minutes |
| The ledger | one entry | One stake answers for several ids. |

The third row decided it: the plan put new cases into the safety core, and the other way puts them into bookkeeping, which a test drives in milliseconds.
The 0.3.0 program verifies what a new key signs on a chain of genesis 4.

A replacement is a leave and a registration, so it inherits the rules that keep a quorum in each set. It needed three more:

- **One seat.** A set of eight keeps a leaver until someone joins. Left to that rule, one stake would hold two of the seats among which only two may lie. So the new key enters only as the old one goes.
- **Proof of possession.** The owner signs for a key that it has only been told. The new key enters no set before its node has given the ledger the word that every node gives about its program. A typo then costs a second order and no dead member.
- **A bound.** With a long claim window, one stake could fill the registry with old keys. It may have three.

## One stake, several ids

An old key convicts for as long as a leaver's does. A whole day would catch later proofs, but a liar can have the shorter time by leaving, so only the victim of a theft would pay for it.

The first sketch slashed the liar's id and merely marked the others. A liar would then report its old key, and lie with the new one for free: nodes bar only ids that have a slashing, and
victims find a payer only among their promise's signers.

| Option | Verdict |
| --- | --- |
| Split the stake among the ids | The rate of a claim follows the stake, so replacing a key first would halve what victims get. |
| A new state item that links the ids | Three verifiers change, and old clients fail on it, so only version 5 could have it. |
| An empty slashing for each other id | Clients take an empty pool for closed, so the late window would show as `lost`. |
| **A slashing with a pool of 1** | Chosen. Every released client sees an open payer, and the ledger books the claim against the real pool. |

The unit first came out of the slashing's `stake`, which made a saved promise worth 9,999,999. It now counts as `paid`.
A client cannot see from such a slashing that the real pool's 250,000 places are taken, and says `claimable` then.

Refusing proofs about a replaced key's later slots opened another hole. A node keeps one proof for each gateway, so the old key could publish a harmless lie first, and shield a real one.
Newcomers had the same trick with earlier slots. Nodes now ignore a proof about any slot whose set lacks the offender.

## The thief who names an owner first

The ledger cannot tell the two holders of one key apart, so no rule lets the right one win.

| Naming an owner takes effect | A thief then |
| --- | --- |
| at once | has the stake for good in one block, where the operator had 17 minutes to answer `leave` with `rejoin` |
| **after as long as leaving and withdrawing takes, unless the key takes it back** | gains nothing: the same tug of war, with an alert |
| after a day | gains nothing, since it can still leave and withdraw, and every honest gateway is exposed for a day more |
| when a quorum agrees | loses, but a quorum could then give away anyone's stake |

For the same reason a gateway with no owner cannot replace its key.

**What an owner does not prevent.** The thief can sign a lie, report it and claim the pool, for up to half of the stake. Any rule that spared the stake would spare a liar who says that it was robbed.

## Orders from a machine with no network

An account's order has a nonce that any payment can race, and an empty account is forgotten. So an owner's order has no account. It names an id, which is never reused, and
a number that only owners' orders raise, so a thief of the node's key cannot spoil one that is on its way. It lapses, since a signed `leave` in a drawer would be a threat for ever.
It has the gateway's name, which the ledger checks, so what `sign` shows is true even if a thief drafted it.

A mistyped owner would lock a stake for good. Having the owner accept by a signature would cost a second trip to the offline machine, so its public form has a checksum.

## How it was checked

| Check | Result |
| --- | --- |
| `owner-replaces-keys-under-load` on genesis 4 and 5: a planned replacement with a killed leader, a lost machine, and a lie of an old key | 169,111 and 153,851 entries, all as promised |
| The inbox's `owners` tests | One found that the new key had no account, so that its node could not have rejoined after an absence. |

The simulator's campaigns order no replacement. To gateways one looks like a leave and a join in one epoch.
