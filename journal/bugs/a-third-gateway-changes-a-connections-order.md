# A third gateway can change a connection's order

**Found by** the simulator's first campaign with long faults, `sim --mix liars --seed 100001131`, which a model ran. It has not been shown on real processes.

## How it showed

The gateway and the leader were both honest, and 13 transactions overtook earlier ones of their connections. The leader's path dropped large packets, so some streams were stuck and their gateways appealed. A lying gateway took up the appeals. Its piece with the first transactions was lost too,
and a later piece, which it sent under made-up offsets, was ordered.

The first guess was that an honest gateway skips a transaction of an appeal. Marking what the liar forwarded accounted for all 13.

## Cause

A transaction does not name the one before it. So whoever sees the second before the first is saved can submit it alone. An appeal showed both to every gateway.

## The fix, for appeals

An appeal has only the oldest waiting transaction of each client. So a gateway that is not on duty sees none before its predecessors are saved.
We had first called the whole bug unfixable. A second model noticed that the argument below needs a witness, and that the liar in the runs had learnt everything from appeals.

**Cost.** A client whose gateway does not reach the leader, or is censored there alone, gets four transactions a second until that slot ends. Before, its gateway's clients shared 32 KiB a second. A censor is exposed by one transaction as well as by many.

## What is left

A witness gets copies and fragments before they are saved, and so does a leader that then fails. Take two runs. In one, a user sends B to gateway G and nothing else. In the other, G has seen A and B on duty, passes B off as its user's, and the stream of their gateway is late.
The leader gets the same messages in both, and must order B in the first.

| Idea | Why not |
| --- | --- |
| The leader prefers the stream that has A before B | A liar can send B and then A, and the honest stream may not have arrived. |
| No copies, or copies that only the leader's outline unlocks | Witnesses must still see A and B to save them. If the leader dies first, a lying one gives B to the next. |
| The gateway refuses A once B is ordered | The liar has A too, and can have it ordered afterwards. |
| One unsaved transaction for each connection | It would do. It leaves about 100 a second on a local network and 20 at a wait of 50 ms, and so ends streams, batches and the peak load from few connections. |
| The transaction names its predecessor | It would do, with a new format that every client signs. Programs that exist would gain nothing. |

None was built. An application that needs its order against liars has the nonce, which the sender signs.

## Tests

- `sim::a_lying_gateway_cannot_change_the_order_of_another_ones_connection` failed before the fix. The oracle no longer excuses any overtaking by a third gateway.
- `protocol::an_appeal_shows_no_transaction_before_the_earlier_ones_of_its_client_are_saved`. The other tests of appeals give their three transactions to three clients, where they had one.
- `sim::a_lying_witness_cannot_change_the_order_of_a_connection` shows what is left, and is expected to fail. Campaigns do not draw that lie.
