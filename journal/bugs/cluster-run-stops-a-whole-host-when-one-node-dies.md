# `cluster run` stopped a whole host when one node died

**Found by** the second independent test of the operator's tools, which a model ran.

## How it showed

A host had a gateway that had left. Long after its start a follower there was killed, and `cluster run` stopped the replica and the working gateway too.

## Cause

It waited for every node to be ready with the devnet's code, to which any node's end is fatal. A gateway that has left is never ready, nor is any while the chain waits.

## Fix

During that wait it reports an end and goes on, as it does afterwards. It fails only if no node is left. That also holds for a node that cannot start: one bad disk is no reason to stop its neighbours.
The devnet, which is of no use in part, still stops.

## Cost

If one of several nodes cannot start, `cluster run` prints why and never prints `Ready.`, but does not exit.

## Test

`a_host_that_is_not_ready_outlives_all_but_the_last_of_its_nodes` in `crates/tidewater/tests/cluster/hosts.rs` was seen to fail with the old wait.

The case `cluster-run-stops-a-whole-host-when-one-node-dies` is right, and so is its control. Each ran once.
