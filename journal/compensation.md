# Paying victims who do nothing, and sparing witnesses who did nothing

Two faults showed on real processes. The window for claims closed about 70 s after a lie: later holders got nothing while 95% of the stake was burnt,
and 151 lost saved promises that nobody claimed led to no payment. And five honest witnesses behind a partition each lost a whole stake after a
sign-off, while the victims got under half of one.

The options below were weighed by arithmetic. Only the chosen ones were built, and nothing here was timed.

## Who claims

| option | against it |
| --- | --- |
| the ledger finds the losers | it never sees a losing branch |
| any node that holds a losing fragment | it has no signed promise that went to one user alone, and 64 nodes would send the same claims |
| the gateway that gave the promise out (chosen) | it can die too, so holders need a day of their own |

The gateway has the transaction, the header, the path and the receipts in hand when it answers. The protocol's thread clones references to them and
queues them without waking anyone. The logic is in a crate without I/O, which the simulator runs. There, users claim only if their gateway lied, forgot or is gone, and a run fails if
a gateway that could have claimed has not.

## Surviving a restart

| option | cost |
| --- | --- |
| memory only | a restart in the 12 to 25 s before settlement forgets the promises, and faults come together |
| a record in the journal, synced before the answer | a sync on the saving path, at a gateway that otherwise needs none |
| own files, synced every second | at worst 8 MB a sync, on the journal's disk |
| own files, synced only in doubt (chosen) | a power cut takes the last 5 s |

A promise is dropped once its fragment is final, which takes about a second, so a healthy gateway's files are deleted before the kernel has reason to write them.
Finality is read from the store's rows of headers. Comparing entries would have made every gateway decode the whole log again.

## The late window

| option | against it |
| --- | --- |
| one window of a day | everybody waits a day |
| late claims paid as they come | a liar empties the reserve in one block, with promises signed to itself |
| a second window, paid together (chosen) | late holders wait for up to a day |
| the same, with what is left topping up the first | a claim is paid twice, and `paid` is no longer final |

The reserve is a fifth of the pool. When the first window runs short, that covers one late holder for every four prompt ones at the same rate. The price is that
prompt holders share 36% of the stake in place of 45%, and an unused reserve is burnt.

A day of epochs is 1,350 of them, about 10 MB in every snapshot with 64 gateways, and far more with short epochs. The replicas' archives have them already, and only
the check before Raft needs them. So the state keeps two numbers that say how far back evidence is taken. They count blocks: with a limit in slots, a sign-off that
took operators longer than the limit would have made its own evidence too old at the moment that it settled. That was so with the old limit of 70 minutes.
A claim's record now stays until its slot is behind that horizon, or a second stake could have paid for the same promise.

## Charging the absent

[An earlier design](sign-off.md#paying-for-a-lost-promise) turned a milder penalty down because a liar could use it first. Three rules close that.

- Payments for charges count toward a later slashing's pool, never toward its burnt half.
- One proof lists all the absent signers, so a reporter cannot single one out.
- When a listed witness is slashed, the unpaid claims move to its stake.

Holding the largest possible share in escrow would have needed refunds, and a rule for an escrow whose owner is slashed. Taking each payment from the locked stakes needs neither.

A charged gateway stays in the set. Suspending it until it tops up its stake would remove seven gateways just after the chain had lost them once, and a set of
eleven could not shrink that far. A share is at most 6.4% of a stake when seven pay. A gateway that has paid a whole pool over many sign-offs has an empty pool
for a later lie, though it would still lose the other 55%.

Old chains must replay, so at first a sign-off still slashed there. But gateways now claim by themselves, so the upgrade would have taken an honest witness's whole
stake with nobody asking for it.

| on an old chain | against it |
| --- | --- |
| gateways report no sign-off | victims must act within 70 minutes, and anyone can still slash all five witnesses for the reward |
| a new command number, which charges (chosen) | clients of the old release cannot read a page of the ledger's state that holds a charge |

The old number still slashes, so stored history replays. Gateways still pass over a witness that the ledger slashed that way.

## What the simulator showed

With the gateways claiming, the first 700 seeds of `liars`, 250 of `losses` and 250 of `crashes` had no violation. In `losses`, 40 lost saved promises were paid with no user
claiming. Two checks were wrong. One, in 1 of 2,500 further seeds of `liars`, demanded a gateway's claim for a promise signed after an old chain's window had started. And a sign-off excused only fragments that were saved before the takeover, but a leader behind a partition goes on saving after it.
