# A proof was lost if all nodes restarted while the ledger was down

**Found by** the independent test of the ledger, which a model ran.

## How it showed

Every gateway held the proof during a ledger outage. After a rolling restart none did, and the liar kept its stake and led.

## Cause

Proofs that waited for the ledger were only in memory, and peers repeat one for just 10 s.

## Fix

They are in the file `proofs` until the slashing has been read from a signed block and is itself on disk. The leader's word that it has taken the proof is
not enough. At a start, and after skipping ahead, they go back to the protocol, so the liar is not armed meanwhile.

A refusal drops a proof only while the node follows the ledger, since a [second ledger](02-nodes-follow-a-second-ledger.md) would refuse a true one.

## Cost

Until that block, a node asks a replica about once a second whether it has the proof, and a follower every six.

## Test

`a_proof_outlasts_a_restart_while_the_ledger_is_down_and_is_dropped_once_a_block_shows_its_slashing` in `crates/settle/tests/settle/memory.rs`.
It failed when the file was not written. The case `liar-never-slashed-after-restarts-in-a-ledger-outage` is right, and so is its control.
