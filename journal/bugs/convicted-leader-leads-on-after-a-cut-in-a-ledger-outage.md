# A proof that missed a node for 10 s never reached it without the ledger

**Found by** the second independent test of the core, which a model ran.

## How it showed

The ledger was down. A gateway got a proof while it was cut off for 14 s. After it came back no other node learned of the proof, and the liar went on leading.

## Cause

A proof was flooded once and repeated for 10 s, whether or not anybody was in reach. After that only the ledger spread it.

## Fix

After those 10 s a node goes on repeating it, to the peer that it compares headers with and to up to four that have compared with it. A node that is new to the proof floods it.

The tester suggested stopping at the slashing. But a node that lacks the ledger hears of none, so the repeats go on until the offender is slashed *and* in no running or coming epoch.
They also end once the node has forgotten the epoch of the lie, since its peers could not check the proof either.

## Cost

While there is such a proof, each node sends it to at most five peers every 400 ms. With large proofs or many it waits longer, so that they take at most 32 kB/s on average.
Receivers check the signatures of each copy. There is no traffic without a proof.

## Tests

`a_proof_is_repeated_sparingly_until_its_offender_is_slashed_and_has_no_duty_left` and `many_proofs_are_repeated_within_one_budget`, in
`crates/protocol/src/gateway/tests/proofs.rs`. Both were seen to fail without the repeats.

The case `convicted-leader-leads-on-after-a-cut-in-a-ledger-outage` is right, and so is its control. Each ran once.
Of 300 fresh seeds in each of the simulator's mixes, one failed: `liars` 100770211, with a missing claim. It fails in the same way without this change.
