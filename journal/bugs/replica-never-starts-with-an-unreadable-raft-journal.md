# A replica never started with one unreadable sector in its Raft journal

**Found by** the second independent test of the operator's tools, which a model ran.

## How it showed

Every start ended with `Input/output error`. The next replica that restarted waited for it, so settlement stopped. The same sector read as zeros mended itself.

## Cause

The journal was read in one call, and only a missing file counted as blank. The store and the archive already took such an error for damage.

## Fix

After an error that means damage, the file is read again by blocks of 4 KiB, with zeros for those that fail. The usual rules then apply: a bad last frame is a torn one, and after any other
the replica starts blank and rejoins. Starting blank in every case would have been shorter, but one power cut can spoil the last frame of every replica.

A read error may pass, and the journal may be the last copy. So one that is given up is renamed to `raft.unreadable`, and not overwritten. Other errors, such as a lack of permission, still stop the start.

I read the other places where a start reads a file. The store, the archive, `promises`, `epochs`, `ledger.state`, `proofs` and `addresses` all go on after a read error.
The key, the settings and the genesis cannot be done without.

## Cost

One such file stays in the folder until an operator deletes it.

## Test

`an_unreadable_block_counts_as_damage_and_a_journal_that_is_given_up_is_kept` in `crates/ledger/src/raft/journal.rs` was seen to fail when the error was passed on.

The case `replica-never-starts-with-an-unreadable-raft-journal` is right, and so is its control. Each ran once.
