# A replica that lacked its batches was ready

**Found by** three independent tests, which models ran: that of the ledger, that of the public interfaces and that of the
operators' tools. A design review by reading, which a model did, named the latch.

## How it showed

A replica that was restarted without `pieces/` was ready in two seconds. An operator who did that to each in turn, and waited for `/readyz` as
the manual says, was left with 10 of 120 settled entries. A replica whose disk had room for Raft's writes and not for batches stayed ready too.

## Cause

Readiness was decided once. It believed a height stored in the file `whole`, and never went back to false. Only the paced scrub looked below that height,
and what it found changed nothing.

## Fix

Nothing about the archive is stored any more. A census in memory, `crates/ledger/src/heal/census.rs`, gives readiness at each call.

- Each start counts every file from block 1. It reads each header, so a file that was cut short does not count.
- A read, the scrub or a slow patrol that misses a counted file makes the census start again, since files seldom go alone.
- Accepted pieces that are in no block yet are looked for every second.
- A block that cannot be completed is set aside and tried again. Before, it kept all later blocks from being fetched.
- The answer to a fetch may take as long as the line needs. It had 30 s in all, and 1.5 s of silence. No test in CI covers this part.
  In one run of real processes, a replica fetched four pieces of 2 MB over 1 Mbit/s, and was ready after 96 s.

Files bear only on what a replica reports. It votes, leads and seals without them, or one lost piece would stop the ledger.

Deleting a damaged file would have been the simplest way to have it fetched. But a passing read error would then destroy what may be the last copy, so the
archive only notes that the file is in doubt.

## Cost

The time until a replica is ready grows with its archive, by one small read for each file, and one damaged file costs such a count too. That was not measured
on a large archive. The patrol reads 100 headers a second, so a single file that is removed under a running replica is missed for up to one round.
A replica whose disk cannot keep up is never ready. Sound ones were ready at each of 3,240 polls while 118 MB were sent in 20 s.

## Tests

All five tests of `crates/ledger/tests/ledger/files.rs` failed on the code before. The cases `settled-batches-lost-behind-ready-replicas` and
`replica-ready-without-its-batches` pass, with and without `--control`.

`a_replica_on_a_new_disk_is_not_ready_until_it_has_the_batches` had to change. It waited for a replica to be ready whose disk takes 400 ms for a block, while blocks
come every 100 ms. That replica falls behind for good, so the test demanded the bug. It checks at every poll that the replica is not ready without
its batches, and makes the disk fast once they are there.
