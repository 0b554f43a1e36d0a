# A node stopped following the ledger when its disk hung

**Found by** the independent test of storage, which a model ran.

## How it showed

The settled length stood still from the next epoch on, and at the schedule's end so did everything else. There was no warning.

## Cause

The task that follows the ledger waited without a limit for the file `epochs` to be written.

## Fix

That file and the two new ones are written in the background, and a failed write is tried again, which it was not. A new schedule waits half a second for the disk.
A write that takes 5 s is logged.

## Cost

On a disk that slow, a node can store fragments before their epoch. If it then crashes, it has to fetch the epoch again.

## Test

`a_node_follows_on_while_its_disk_hangs_and_caches_the_schedule_afterwards` in `crates/settle/tests/settle/memory.rs`.
It failed when the schedule waited for the disk. The case `node-stops-following-on-hung-disk` is right, and so is its control.
