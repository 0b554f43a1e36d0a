# Entries that a failed disk never took do not delay an election

This is the replicas' part of the suspicion, and it is refuted. A liar's effect on the slot to sign off is another matter.

**Found by** an earlier [reading of the code](../review.md), which a model did.

## The suspicion

A replica whose write has failed still tells a starting replica of the entries in its memory. That one would then wait for entries that nobody can send
until the disk works.

## Why it does not hold

That was so when a starting replica only noted how far the highest log went. Since rejoining was reworked it copies that log, from the other's memory, and needs nothing more from it.
The entries are a leader's, so adopting them is as safe as receiving them by Raft.

## Test

`an_entry_that_a_failed_disk_never_took_stalls_no_election` in `crates/ledger/tests/ledger/faults.rs` fills the leader's disk, restarts the other two, and settles a batch
while the disk stays full. It passed without any change to the code.

A second model checked this against the code, and agrees.
