# `TidewaterDiskStalled` could not fire for a replica

**Found by** the second independent test of the operator's tools, which a model ran.

## How it showed

The manual says of any node that `disk_stalled` is 1 while its disk is full, fails or hangs. A replica had no such metric.

## Cause and fix

A replica has a sheet of metrics of its own, which lacked it. It is 1 while the replica applies nothing that is committed, and from an error that stops Raft until Raft runs again.

## What stays

If only the archive's writes fail, Raft starts again every 500 ms, and the metric is 0 for a moment each time.

## Test

`a_disk_that_fails_for_a_while_needs_no_word_from_a_replica_that_is_down` in `crates/ledger/tests/ledger/faults.rs` also checks the flag behind the metric. That cannot be built without the fix, so it was not seen to fail.

A later reading, which a model did, found that the metric stayed 0 while all disks hung, since it showed only a replica that gives way to another. It is 1 whenever the replica applies nothing.
`a_leader_whose_disk_is_no_slower_than_the_others_does_not_give_way` asserts that too, and was seen to fail without.
