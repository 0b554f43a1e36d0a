# Clients circled between two replicas that were cut off

**Found by** the independent test of the ledger, which a model ran.

## How it showed

Two of five replicas, the leader among them, were cut from the others. The three made 31 blocks, and nothing settled in 60 s.

## Cause

The old leader refused and named nobody, so a client went to the next replica, which named the old leader. The client kept no note of whom it had tried.

## Fix

A call goes in rounds, and each round tries every replica. It follows each replica's word on the leader once. Refusing every word about a replica that was
tried already would be simpler, but would slow an ordinary change of leader, when the winner has just said that it does not lead.

Replicas that have failed a call come last, the longest ago first, so calls that run out of time still get through the list. Reads and writes keep that
apart, since a path that answers a small read may lose a batch.

The [fix of the old leader's heartbeats](10-no-leader-beside-a-majority.md) also takes away this case's stale word.

## Cost

None.

## Tests

`a_client_gets_past_replicas_that_send_it_round_in_a_circle` in `crates/ledger/tests/ledger/partitions.rs` uses mock replicas, so that only the client can pass it.
It failed on the code before. The case `settlement-stops-when-two-of-five-are-cut-off` passes, with and without `--control`.
