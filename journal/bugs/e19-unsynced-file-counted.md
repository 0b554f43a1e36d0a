# A file whose folder could not be synced counted as held

**Found by** an earlier reading of the code, which a model did, and [left as it was](../review.md).

## How it showed

Only in a test. If the folder's sync fails after a piece's rename, the file has its name, and a power cut can take it away again.
The replica saw that the file existed, so it never wrote it again and counted as a copy.

## Cause

Healing asked only whether a file opens.

## Fix

The archive notes such a file as doubtful until a write of it succeeds. The [census](01-ready-without-its-batches.md) takes it for missing,
so the replica is unready and writes it again.

Removing the file after the failure would be wrong: it may have replaced a copy that the replica had acknowledged.

The note is in memory. After a restart without a power cut the file counts, and after a power cut the count at the start finds it if it is gone.

## Cost

None.

## Test

`a_replica_that_cannot_keep_new_pieces_is_unready_until_it_has_written_them_again` in `crates/ledger/tests/ledger/files.rs` failed with only the note taken out.
It does not cut the power, since the test disk cannot undo a rename.
