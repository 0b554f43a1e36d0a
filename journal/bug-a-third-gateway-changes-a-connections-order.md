# A third gateway can change a connection's order (open)

**Found by** the simulator's first campaign with long faults, `sim --mix liars --seed 100001131`, which a model ran. It has not been shown on real processes.

## How it showed

The gateway and the leader were both honest, and 13 transactions overtook earlier ones of their connections. The leader's path dropped large packets, so some streams were stuck and their gateways appealed. A lying gateway took up the appeals. Its piece with the first transactions was lost too,
and a later piece, which it sent under made-up offsets, was ordered.

The first guess was that an honest gateway skips a transaction of an appeal. Marking what the liar forwarded accounted for all 13.

## Cause

A transaction does not name the one before it. So whoever sees the second before the first is saved can submit it alone.

## Why the leader cannot help

Take two runs. In one, a user sends B to gateway G and nothing else. In the other, G has seen A and B of another gateway's connection, passes B off as its user's, and that gateway's stream is late. The leader gets the same messages in both,
and must order B in the first.

So only keeping B from every third node until A is saved would do. Witnesses must see B to save it, and a leader can die before either is saved. That leaves one unsaved transaction for each connection: about 100 a second on a local network, and 20 at the brief's
50 ms. It would end streams, batches and the brief's load from few connections. It was not built. Naming the predecessor in the transaction would also do, with a new format that every client signs.

An application that needs its order against liars has the nonce, which the sender signs.

## Test

`sim::a_lying_gateway_cannot_change_the_order_of_another_ones_connection` is expected to fail: 21 transactions overtook in its first 24 runs. Since the changes to [appeals](bug-e32-censor-that-gives-way.md) and failing takeovers none does there, so it has 50 runs, in which 7 do. In campaigns the oracle counts such an overtaking only if a gateway forwarded that very transaction while it was lying. Any other is still a violation.
