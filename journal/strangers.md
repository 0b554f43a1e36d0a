# What strangers can take from the transport

## The problem

A review named three things that cost a stranger little. Each was confirmed by a test in `crates/net` that failed at first, and `3000139` mends them.

| Fault | Before | After |
| --- | --- | --- |
| A message was charged for its claimed size | five shards of 1 KiB took 20 MiB of the pool | 1,000 take under 6 MB |
| A follower assembled everything in that pool | with the pool full, a parent's 1 MiB never arrived | it arrives |
| A gateway's handshake allowance went by source address | under 5,000 forged hellos a second, it was not in after 200 ms | in after one more round trip |
| Those hellos were answered on the receiving thread | 500 of 1,000 were taken up there | none |
| One send to port 0 turned segmentation offload off | batches left one by one from then on | unchanged |

## Choices

**Memory follows the shards.** Charging less while still allocating the claimed size would only have hidden the memory. Each block now
has its own buffer, at most four times what has arrived, or whole at once for a gateway or a parent. A message of one block that arrives in order
is not copied again. Any other is copied once more than before, which has not been timed. Allocating whole blocks for all was not enough: one shard would still claim 64.

**Feeders, not priority.** Giving a follower's gateways and parents priority would have reserved their memory too. It would also have made every
follower dial and ping every gateway. So the node names them apart, five times a second. A stranger can become a parent, but a follower has few of those, each with its own limit.

**Cookies only when hellos come often.** Asking for one always would add a round trip to every restart. So each gateway's address gets two hellos at once
and one a second on trust, and needs a cookie past that. The cookie takes half of the hello's padding, so no datagram grew. Cookie replies have no rate
limit, since a forger could use that up in turn. They are 21 bytes for 197, and go only to gateways' addresses. Unlike WireGuard's they are not encrypted:
whoever can read a link can drop its datagrams as well. Strangers get no cookies, because one with a true address can use up their shared allowance anyway.

**A thread for gateways' hellos.** The strangers' thread has low priority and a queue that a flood can fill, so it could not take them.

**Offload is judged by trying.** Dropping datagrams from port 0 would have mended one case. The library gives offload up at any `EINVAL`, and
an address can also come from a peer's word. The socket now keeps its own count, and lowers it only when a batch fails and the same datagrams then pass one by one.
No device here lacks offload, so that branch has no test.
