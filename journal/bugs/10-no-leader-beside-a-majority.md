# A connected majority of four or five replicas elected no leader

**Found by** the independent tests of the ledger and of the public interfaces, which models ran.

## How it showed

The leader reached one follower and no majority. That follower and two others were connected, and made no block in 60 s.

## Cause

In openraft a leader without a majority goes on sending heartbeats by default. Whoever hears them refuses its vote to everybody else.

## Fix

`quorum_loss_probe_interval` is set, so such a leader is silent for 1.8 s at a time. The [probes](09-leader-that-takes-no-calls.md) would also make it yield, a few seconds later.

## Cost

A leader that goes 0.9 s without a majority's answer is likely to be replaced, where it used to carry on if the answers came back in time.

## Tests

`a_leader_without_a_majority_lets_its_last_follower_vote` in `crates/ledger/tests/ledger/partitions.rs` failed on the code before, as did the property tests beside it.
The case `no-ledger-leader-beside-a-connected-majority` passes, with and without `--control`.
