# A gateway that was slashed under 0.2.0 led after the upgrade

**Found by** the second independent test of the operator's tools, which a model ran, as a lead from reading. I wrote the case.

## How it showed

All nodes were upgraded, and one replica came late, so that the others waited for it. Meanwhile the gateways armed the slashed one, and saved its fragments.

## Cause

Gateways [keep the slashings on disk](22-slashed-gateway-leads.md), but 0.2.0 did not. So the upgrade made all of them forget at once, and only the ledger's leader could tell them again.

## Fix

A folder that has epochs and no `ledger.state` has forgotten the slashings. Its gateway serves its log, but gives no vote until the ledger has told it. If the latest block names no slashed gateway, that block
is enough unless it is [older than the node's settled log](stale-replica-hides-a-slashing.md), and a waiting replica serves it too. Until then it does not write the file, so a restart changes nothing.

A node that gets its first epochs from peers writes a `ledger.state` with no block in it, so as not to pass for such a folder.

I first meant to hold the whole start back. But an upgraded node has to serve its log with no ledger, and the tests of earlier releases check that.

## What stays

A gateway with an empty disk or a damaged file does not wait. It is one among a quorum, and peers [repeat the proof](convicted-leader-leads-on-after-a-cut-in-a-ledger-outage.md) to it.

## Cost

At the first start after the upgrade, saving waits until a quorum of gateways have reached a replica. If any gateway has been slashed, it waits until the ledger has a leader.

## Tests

`a_folder_with_epochs_and_no_word_on_slashings_awaits_the_ledger_unless_its_epochs_came_from_peers` in `crates/settle/tests/settle/memory.rs`, and
`a_gateway_that_has_forgotten_the_slashings_does_not_vote_until_it_is_told` in `crates/protocol/src/gateway/tests/fitness.rs`. Each was seen to fail without its half.

The case `slashed-gateway-leads-after-an-upgrade-while-the-replicas-wait` is right, and so is its control. Each ran once.
Before the fix, the slashed gateway signed saved promises in three slots of that case.
