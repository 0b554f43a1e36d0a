# `init` refused a new key that had taken an old one's place

**Found by** the second independent test of the operator's tools, which a model ran.

## How it showed

`init` said that a new key had had its first boot, since the `node.key.chains` of an earlier key lay beside it.

## Cause

The note named the chain, and not the key.

## Fix

Each new line has both. A line from an earlier release has no key, and still bars any: to guess otherwise could initialise a gateway that has voted.

## Cost

None. Earlier programs still find the chain in the line.

## Test

`a_note_bars_only_the_key_that_it_is_about` in `crates/node/src/first_boot.rs` was seen to fail when the key was ignored.
