# A gateway that heard nobody asked to rejoin

**Found by** an independent test of the core, which a model ran. This is the node's half. The ledger keeps its set as it is while nothing settles.

## How it showed

A gateway with its UDP blocked was dropped as absent. When the chain later waited, it rejoined by itself, and raised the quorum above the gateways that were up.

## Cause

It took itself for caught up once its final log had reached the ledger's tip. A node that reads only the ledger gets there whenever the log stands still.

## Fix

It has to be beyond that tip, which only peers bring about.

A design review by reading, which a model did, found a second fault there. The order took the account's newest nonce and the last block's standing, so it could undo a
`leave` that the operator had sent since. It takes the nonce from a block no newer than the standing, and so fails after any other order. That race has no test.

## Cost

An absent gateway does not rejoin while the log stands still.

## Test

`an_absent_gateway_rejoins_only_once_its_peers_have_brought_it_further_than_the_ledger` in `crates/settle/tests/settle/memory.rs`.
It failed under the old rule. The case
`unreachable-gateway-rejoins-a-waiting-chain-and-blocks-it` is right with both halves, and so is its control.
