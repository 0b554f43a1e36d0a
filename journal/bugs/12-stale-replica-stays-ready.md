# A stale replica stayed ready, and stranded the gateways that asked it

**Found by** the independent test of the ledger, which a model ran.

## How it showed

Large packets from the leader to one follower were lost. It stayed ready at height 2 while the others reached 37, and told gateways that there was no newer block.
They ran out of schedule, and saving stopped.

## Cause

A replica counted as current once it had applied one entry of the leader's term, and as in touch while heartbeats came.

## Fix

Pings and their answers carry the sender's height, so whoever gets heartbeats hears of newer blocks. A replica is stale if another has had a higher block for 2 s,
or if its own is older than three block times and 5 s. A stale replica is not ready, and answers those who wait for a block or ask for a proof with `Unavailable`,
which sends them on.

Staleness does not keep a leader from sealing. After any stall its head is old, and no block would ever come.

## Cost

Replicas are unready while no block comes, even with a leader. So is one that lags by over 2 s.

## Tests

`a_replica_that_gets_heartbeats_and_no_entries_sends_its_clients_elsewhere` in `crates/ledger/tests/ledger/partitions.rs` failed on the code before. No test covers the rule
by age alone. The case `chain-stops-behind-a-stale-ready-replica` passes, with and without `--control`.
