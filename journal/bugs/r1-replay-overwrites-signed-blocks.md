# Replay could overwrite a signed block

**Found by** a design review by reading, which a model did. Nobody had seen it happen, since no release had changed a rule for stored entries.

## How it showed

A replica starts from its last snapshot and applies the later entries with today's code. With one stored transfer edited, which stands for
a changed rule, the replay ran to its end without a word and replaced the archive's blocks by others. Those carried the old signatures,
which do not fit them.

## Cause

`State::publish` put the stored signatures on whatever block came out, and the machine wrote every file that differed from the archive's.
A replay that made no block at all passed too, since a `Publish` with no block to match was taken for a repeat.

## Fix

- `publish` verifies the stored signatures against the block and its epochs. A `Publish` is a repeat only if its height is signed already.
- A file that the archive holds undamaged is never replaced. If one differs, none of that block's files is written.
- Replay does not reach the blocks below a snapshot, so the count of the archive at each start checks that each follows the one before.
- Any such mismatch, or an entry that does not decode, ends the process with status 3 and the cause. A disk error only restarts Raft,
  but that would here let the replica vote again twice a second.
- The question that a starting replica asks of all others carries a number for the rules, and so does the answer. A replica believes and answers only
  its like. So no new program takes part while an old one runs, and an old one that is started later waits for good. A new kind of entry
  therefore never reaches a program that cannot read it.

The number travels as the frame's body, which earlier programs ignore. A new message would have made them hang up, and the status could then
not tell an old replica from a dead one.

## Cost

A majority's signatures are verified once more for each block and epoch. Replicas cannot be upgraded one at a time while the ledger goes on:
an upgraded one waits until all are. No format changes.

## Tests

In `crates/ledger/src/raft/replay.rs`, the journals of 0.1.0, of the genesis 2 chain, of 0.2.0 and of the new archive `ledger-orders` replay to the very files
that they hold. The programs of 3e9a5c0 wrote `ledger-orders`, which has every entry since its genesis.

`a_replay_that_comes_out_otherwise_stops_and_changes_no_block`, `a_signed_block_is_not_replaced_by_another_that_is_signed_too` and, in `rejoin.rs`,
`a_replica_neither_believes_nor_answers_one_of_an_earlier_release` each failed with the checks taken out.
So did `an_archive_with_a_block_of_a_second_ledger_stops_its_replica`, in the ledger's `founding.rs`.

On real processes, a replica with a foreign block in its archive ended with status 3 and the cause. One of 3e9a5c0 among new ones waited, and a new one beside it named it.
