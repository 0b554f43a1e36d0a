# `init` ran beside the note that the key had voted, and deleted it

**Found by** a model that tested the operator's tools of 0.6.0 (N1.4).

## How it showed

A gateway was restored from its key, voted, and lost its disk while the ledger was down. `doctor` offered `init`, which went ahead. A second first boot can get a gateway slashed.

## Cause

Only `init` writes `node.key.chains`, and only that file was asked. `node.key.runs` was taken for the leftover of an earlier chain with the same genesis, and removed.

## The fix

Either note bars `init`, and `doctor` asks the same function. The tester also proposed that every run note its chain. That would bar a founder who started its node before `init` by mistake, though that key has signed nothing.

**Cost.** To found a chain again from the very same genesis file, delete both notes.

**Tests.** `node::the_note_of_a_keys_runs_bars_it_too_and_stays`, and the case `init-ignores-the-note-of-a-keys-runs`. Two tests of the ledger's own guard against a second `init` now delete both notes, so that they still reach it.
