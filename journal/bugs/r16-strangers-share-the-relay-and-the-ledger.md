# Strangers shared the relay's queue, a replica's places and Raft's log

**Found by** a design review by reading, which a model did. The independent test of the guards saw the first and the last once each.

## The relay's queue

Strangers' relay messages went into the queue of the leader's own fragments, and on a follower into the lane of its parents' shards. They wait apart in
[the relay's pump](31-fetch-burst-freezes-gateways.md), and a follower sends what does not come from a parent or a gateway through the `strangers` lane.

Three keys sent 720,000 relay hellos a second to a gateway and to a follower for 7 s. The peak memory of the gateway was 163 MiB in the release and 72 MiB after;
that of the follower 119 and 64 MiB. The tester's lag of seconds was not reproduced: it was 0.1 s before and after. The pump has a test. The follower's choice of lane has none.

A child's message wakes a thread at its parent. In `simulate scenarios/followers.toml` with 150 followers, the changes since 0.2.0 took processor time from 2,134 to 2,158 s a million,
and the followers' p99 lag from 327 to 350 ms, on one seed.

## A replica's places

Followers could fill `max_clients`. Gateways [keep half of them](36-silent-connections-cut-off-replicas.md).

## Raft's log

Orders and claims that were bound to fail were synced by all replicas as fast as anyone sent them: 1,477 entries of 370 KB in 30 s. A stranger's submission that
fails keeps its address's place in the queue for 10 ms and a second for each MiB. Others do not wait for that.

Judging each claim before Raft would repeat the inbox's rules, and trying it on a copy of the state would cost more than the entry. Neither would stop orders that succeed, which are free too,
and are not limited. Nor are gateways' and replicas' addresses.

`submissions_that_fail_slow_their_own_address_down` in `crates/ledger/tests/ledger/crowd.rs` was seen to fail without this. It asserts a least time, which load cannot break.
