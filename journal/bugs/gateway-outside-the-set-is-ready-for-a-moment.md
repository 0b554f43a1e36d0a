# A gateway outside the set was ready for a moment, and then blamed the network

**Found by** the second independent tests of the operator's tools and of the core, which models ran.

## How it showed

A gateway that had left, or was absent, said `ready` for about 2 s after a start. After that, like a slashed one, it said that it heard no quorum. `TidewaterQuorumAtRisk` fired for it on a healthy chain.

## Cause

It never asked whether it was in the set, and went by the presences that it heard. Members send none to an outsider, except one in answer to its start.

## Fix

A gateway that no running or coming epoch has is not ready, says so, and refuses new transactions. It leaves `gateways_alive` out of its metrics, as does one that is not registered yet, so the alert cannot fire for either.

## Cost

A leaver refuses transactions from the end of its last epoch, and not about 2 s later.

## Test

`a_gateway_whose_last_epoch_is_over_says_so_and_takes_nothing_though_it_has_heard_a_quorum` in `crates/protocol/src/gateway/tests/fitness.rs` was seen to fail without the check. The metric has no test, and I did not repeat the finds on real processes.
