# Nodes followed a second ledger

**Found by** the independent test of the operator's tools, which a model ran. This is the nodes' half. Replicas have a guard of their own.

## How it showed

Replicas that started on empty folders signed a second chain of blocks and epochs with the same keys. Gateways cached those epochs. Back on the true
folders, the ledger refused every batch, while the gateways stayed ready and went on saving.

## Cause

A node took any block or epoch with a majority's signatures. It compared none with those that it had, and kept no block across a restart.

## Fix

A node keeps its highest block on disk, and its ledger client passes over any replica that answers with a block which cannot lie on one chain with it.
The API asks through the same client. Two blocks contradict each other by their hashes if their heights are equal or adjacent, and otherwise
if the lower is not the earlier or has the longer log. Before a node goes on across a gap, it fetches the block after its own, whose parent decides.

A second ledger is mostly shorter, so a node that waits for a higher block would hear nothing. When a block is overdue, it therefore asks for the latest.

An epoch is refused if its number and slots do not fit those held, whether the ledger or a peer brings it. Refusing is logged as an error,
and `ledger_connected` is 0. The node goes on by itself once the first ledger is back.

The first design compared blocks in the task that follows the ledger. That would have stayed with one replica on a wrong folder, though the others were right.

The first fix had a gap, which an independent test that a model ran found. Once the second ledger was two blocks higher, its blocks passed the client's loose comparison, so
the API served them, with their balances, while the node refused to follow. After a contradiction the client takes no epoch, and no block that it cannot compare exactly, until the node has accepted another.

## Cost

One small synced file for each block, at most once a second. A node that has only ever seen the second ledger refuses the first, until
its `ledger.state` and `epochs` are deleted.

## Test

`a_node_refuses_a_second_ledger_running_or_restarted_and_goes_on_with_the_first` in `crates/settle/tests/settle/memory.rs`.
It failed with the comparisons
taken out. The case `second-ledger-starts-on-empty-folders` is right, and so is its control, but there the replicas' guard acts first.
The test also failed without the guard on the API's answers, whose case `api-serves-a-second-ledger` is right, with its control.
