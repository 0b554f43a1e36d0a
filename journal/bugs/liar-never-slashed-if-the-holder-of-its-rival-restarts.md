# A liar went free if the holder of its other fragment restarted

**Found by** the second independent test of the core, which a model ran.

## How it showed

A leader showed two fragments for one position to witnesses that could not reach each other. The holder of one crashed, and the other fragment settled. The holder came back, and
had both signed headers in its journal. No node ever had a proof.

## Cause

A node compared only what it had received since its start. The journal's fragments went into the chain and not into the watch, and the chain dropped the rival without a word.

## Fix

The watch starts from the checkpoint, fragments and certificates that the journal gives back. Whatever the node then fetches, from peers or from the ledger, is held against them.
If the journal has both fragments already, as after a second crash, the first poll gives the proof.

## What stays

A holder that is away for more than `max_catch_up_slots` skips ahead. It never got the fragment that won, so no node had both. [That is fixed too](../holders-claim.md#when-the-copy-is-made).

## Cost

A start passes each unfinal header and certificate through the watch once. No signature is checked unless two conflict.

## Test

`a_fragment_from_before_a_restart_convicts_its_signer` in `crates/protocol/src/gateway/tests/proofs.rs` was seen to fail with an empty watch.

The case `liar-never-slashed-if-the-holder-of-its-rival-restarts` is right, and so is its control. Each ran once.
