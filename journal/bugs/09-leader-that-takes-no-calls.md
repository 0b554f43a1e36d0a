# A Raft leader that could call out and not be called stopped settlement

**Found by** the independent tests of the ledger and of the public interfaces, which models ran.

## How it showed

With the leader's port closed, or large packets to it dropped, nothing settled for as long as the rule stood. All three replicas were ready.

## Cause

Heartbeats are small and use connections that the leader opens, so they prove less than a leader needs. The detour through another replica dialled the same port.

## Fix

The aim was a property: settlement goes on whenever a majority of rejoined replicas reach each other, and a poster reaches one of them.

- Each replica probes each other once a second, with 10 KiB on a new connection. An old connection would survive a rule that stops only new ones.
  Two replicas are linked while both their probes arrive, and one is central while it is linked to a majority whose Raft nodes run.
- A replica that is not central sends no heartbeats and stands for no election, but only if it has heard of one that is. So swamping every port, or
  a loss that fails every probe, deposes nobody.
- A sound leader may still be out of reach of the only replica that a poster reaches. Their two majorities share a replica, so forwarding takes up to two hops.
  Pings carry what each replica knows of the way.
- An upload that stands still makes the client avoid that path for five minutes.

The last two came from working the property through, and no case needs them. The first property test passed without the last one, because it posted by the
older call. Gateways use the newer, which did not tell the client of a failed path.

## Cost

Each replica sends and receives 10 KiB a second for each other one, with one handshake each. Changing such a leader takes about 7 s.
Replicas have one more message between them, and pings have a body. The clients' messages are the same.

## Tests

In `crates/ledger/tests/ledger/partitions.rs`, `three_replicas_settle_under_any_harms` and its like for four and five put a proxy on every path. They cut paths one way, drop large
packets and close ports at random, and spare one majority and one path to it. CI runs four seeds for each size, and 36 more for each size passed once.

These, `a_leader_that_can_only_call_out_gives_way` and `a_poster_reaches_the_leader_through_two_replicas` failed on the code before.
`a_poster_whose_pieces_do_not_reach_the_leader_goes_round` failed with the last rule taken out.
The case `settlement-stops-when-leader-takes-no-connections` passes, with and without `--control`.
