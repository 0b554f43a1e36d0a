# An absent gateway never rejoined a healthy chain

**Found by** the second independent test of the operator's tools, and apart from it by the second independent test of the core. Models ran both.

## How it showed

A gateway that had been down for about a quarter of an hour caught up and followed the log, but never asked to be scheduled again. 0.2.0 asked at the first block.

## Cause

[An earlier fix](deaf-gateway-rejoins.md) let it ask only if its final log was beyond the tip of a block that had just come. A ledger that keeps up has the newest
checkpoint in each block, so the two were equal. That fix's test held the checkpoint back from the ledger, which a healthy chain never does.

## Fix

When a block comes, the node compares its final log with the tip that it knew *before*. It reads nothing from the ledger beyond that tip, so only peers can have brought it further.
The log must also be within a slot of the new tip, which leaves out a node that is still catching up, or has just skipped ahead.

So a gateway that hears no peers still does not ask, and none asks while the log stands still.

## Cost

None. A gateway that has caught up asks at the next block, or at the second after its start.

## Test

`an_absent_gateway_rejoins_though_every_block_has_the_newest_checkpoint` in `crates/settle/tests/settle/memory.rs` was seen to fail under the old rule.
It shares its set-up with the earlier fix's test, whose assertions are unchanged.

The case `absent-gateway-never-rejoins-a-healthy-chain` is right, and so is its control. Each ran once.
So is `unreachable-gateway-rejoins-a-waiting-chain-and-blocks-it`, which I ran without its control.
