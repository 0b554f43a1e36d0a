# A replica took a reader's word for its key

**Found by** the project's own [fifth reading](../review.md), by a model, which left it open.

## How it showed

A reader that named no key, or a gateway's, escaped `follower_read_bytes_per_s`. And 64 silent connections to a replica's HTTP port kept its health checks waiting.

## Cause

The key in a hello is not proved. The HTTP port waited for a place before it accepted, like [the TCP port](36-silent-connections-cut-off-replicas.md).

## Fix

Only a gateway that calls from the address of its latest signed clock report reads unpaced. The HTTP port accepts whoever comes, and closes the oldest connection of the address with most.

Look-ups for which the leader may have to confirm its majority also take turns by address, 512 at once. No test covers that bound.

## Cost

Readers with no key share the followers' pace, and so does a gateway until its first report.

## Tests

`followers_share_one_rate_of_reading_and_hold_up_nobody_else` asserted the fault: that a reader with no key, or a gateway's name, is not paced. It asserts the opposite, and that the gateway
reads freely once it has reported. That form was seen to fail on the old code, and so was `silent_connections_keep_no_health_check_of_a_replica_waiting` in `crates/api/tests/api/hoarding.rs`.
