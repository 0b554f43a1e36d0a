# A slashed gateway went on leading

**Found by** the independent test of the ledger, which a model ran. A design review by reading, which a model did, added the full queue.

## How it showed

A gateway with no stake was armed and led its slots: again after the others had restarted, and without a break if the proof came late.

## Cause

A node knew of a slashing only through the proof, and only in memory. It checked the ledger's proof against its own epochs, which reach back about eight
minutes, while the ledger takes proofs for a day. If that failed, or the protocol's queue was full, the gateway was marked as dealt with all the same.

## Fix

A node reads the slashed ids from the ledger's signed state whenever a block's unsigned list names one that it lacks. It keeps them on disk, and they travel
inside the schedule. So every machine of the protocol has them from its first moment: after a restart without the ledger, and after skipping ahead.

The proof is still fetched, to show and to spread, and cannot be lost to a full queue. Nothing depends on it.

Fetching the proof's old epochs would have mended the late proof, but not the restart while the ledger is down.

## Cost

Each node asks the ledger's leader once for each slashing, followers after a random wait of up to a second.

## Tests

`a_slashing_is_known_though_its_proof_is_too_old_to_check_and_after_a_restart_without_the_ledger` in `crates/settle/tests/settle/memory.rs`, and
`a_slashed_gateway_is_barred_without_a_proof_and_one_that_turns_up_is_still_kept` in `crates/protocol/src/gateway/tests/proofs.rs`. The full queue has no test.
The first failed when the state was not read, and the second when the accuser ignored the ids.
The cases `slashed-gateway-leads-again-after-restarts` and `slashed-gateway-keeps-leading-after-late-proof` are right, and so are their controls.
