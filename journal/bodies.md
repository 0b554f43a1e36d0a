# Bodies through the leader, or around it

## The problem

On separate machines the leader's link was the ceiling: seven copies of a 66 Mbit/s stream, and more under loss
([many-machines.md](many-machines.md)). Gateways can send their pieces to the witnesses themselves, and the leader refer to them. But
on one machine the cost is in messages, not bytes, and that multiplies the forwards by eight.

## What was built

One mechanism covers both sides (`204d17c`). A piece of `gateway.direct_bytes` or more goes to the leader and the witnesses in one
message. The leader sends an outline: the header, a reference for each such piece, and the other entries. So 0 is "all around the
leader", a huge value is "all through it", and there was no loser to remove.

It cannot affect safety. A witness rebuilds the same fragment and checks it against the signed root. What it saves is the second
look at signatures that it checked when the copy came, so only checked messages can feed it.

A reference names a piece by its first id and its length, not by a hash. A gateway that sends different copies is found out by the
root. Three witnesses that ask for the whole fragment make the leader stop relying on that gateway for the slot, so a liar can add
10 ms and a round trip to a few fragments in each slot. That is a way to hurt the tail which the old path did not have.

## Numbers

One run of 6 s for each cell, on 32 threads with IFMA, at `791091d` and `c0f5553`. p50 / p99 in ms, and the gateways' cores.

| Scenario | All through the leader | From 4 KiB | All around it |
| --- | --- | --- | --- |
| `peak` | 29 / 49, 20.0; 30 / 50, 21.1 | 30 / 52, 20.0; 30 / 50, 21.1 | 33 / 96, 23.7 |
| `lan` | | 3.5 / 7.9, 9.8 | 4.2 / 11.0, 13.5 |
| `capacity`, while witnesses copied their own pieces too | 64 / 692 | 285 / 7,274 | |
| `peak`, each node's uplink held to 1 Gbit/s | 30 / 62 | 32 / 55 | |
| the same, p99 near a handoff | 85 | 68 | |
| `peak`, uplinks held to 500 Mbit/s | under half saved in 10 s | median 3,580 | from 1,200 bytes: median 1,700 |

The uplink limit was a temporary addition to the lab's network, with a queue of 100 ms.

On an idle machine without IFMA, before the verifier had an AVX2 engine, sending all around the leader cut `lan`'s median from 11.7 to
9.7 (means of six runs) for 15% more CPU, and left the p99 at 28. There the witnesses' check is long enough to be worth taking off the path.

## The choice

From 4 KiB, and not by a gateway that is itself a witness. At that size a piece is mostly bytes, and it costs nothing measurable in
`peak`, where only the busiest gateways reach it. It also regulates itself: when the leader's link fills, trips lengthen, pieces grow,
and more of them go around. With eight gateways everyone is on duty, and the path is never taken.

Separate machines were measured only afterwards, and they favour 0: with 1,200-byte packets the p99 was 72 ms through the leader, 81 from 4 KiB and 58
all around it, and at 20% loss 7,881 from 4 KiB against 148. So no fixed size is right for both, and the self-regulation is too weak. The
default now [depends on whether a slot's gateways share a machine](links.md).

## Wrong guesses

- That it would help `capacity` by sparing the leader 4.5 Gbit/s. On one machine the bytes are copied either way, and the witnesses
  checked smaller batches after more wake-ups.
- That it would rescue a 500 Mbit/s uplink. With 64 gateways most pieces are under one packet, and the leader also feeds the relay and,
  for the last 120 ms, eight more nodes. A leader at peak needs a gigabit.
- That bounding the number of waiting outlines bounded their cost. A second reader showed that the leader of a slot minutes ahead could
  leave 64 outlines of 5,000 references each at any gateway, and that every turn searched for them all: 240 to 320 ms a turn, with
  nothing to slash. An outline now has a bounded number of references and lives for 500 ms, and each turn looks for one piece only.
