# Two lost journals and a lagging third made the ledger sign heights again

**Found by** a design review by reading, which a model did.

## How it showed

In a test, one replica of three is stopped, the others sign three more blocks, and both then lose their journals but keep their archives.
After a start of all three they took the lagging log and went on from it, below blocks that they had served.

## Cause

A starting replica compared archives with journals only if no journal was left at all.

## Fix

It finds the highest block whose signatures are in the log that it is about to adopt. If any replica's archive goes higher, it waits and says so.
A block is archived only after its signatures are committed, so a sound set of replicas never meets this.

## Cost

Such a ledger stays stopped until a journal is restored, and serves what it has. A majority's journals are lost, and the archive has no orders or claims
from which the state could be made again. It stays stopped even if the lagging log lacks only the last signatures.

## Test

`a_lagging_journal_beside_two_lost_ones_signs_no_height_again` in `crates/ledger/tests/ledger/founding.rs` failed with the comparison taken out.
