# An urgent transaction is refused for its size

**Found by** the tester "clients", a model (N2.8). In its address's own flood, a cancel of 2.5 KB or a batch of 20 was refused as `overloaded` before the admission service was asked.

**Cause.** An overloaded gateway refuses before it checks signatures, and only arrivals of up to 2 KiB skipped that. The manual promises 128 KiB a second, at any size.

**Fix.** Each connection may also bring 128 KiB a second unscreened, in arrivals up to that size.

- A higher limit on an arrival alone would switch the screen off for a flooding stream, whose reads are a few KB each.
- A rate for each address would be used up by that address's own flood.
- The 2 KiB stay, since a proxy's connection has many users.

**Cost.** With an admission service, a flood over many connections has more signatures checked before it is refused. Its address's limits still bound that. Not measured.

**Tests.** `a_node_without_room_asks_its_service_about_as_much_as_may_be_urgent`, and the case `urgent-arrival-over-2-kib-is-refused-as-overloaded`.
