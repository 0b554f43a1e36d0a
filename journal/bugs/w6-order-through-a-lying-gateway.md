# W6: a connection's order is promised only through an honest gateway

**Found by** two runs of the simulator's liars, after which promise 7 was narrowed. No fix is possible, and no code changed.

**Why.** A user signs each transaction by itself, and only its gateway sees the connection. In one run the user sends a and then b, and its gateway forwards b and then a. In another the user sends b and then a, and the gateway is honest.
Every other node gets the same bytes in both, so the log is the same, and is wrong in one.

Only an order that the user signs could bind a liar. The nonce is no such order: one connection carries many senders, and nonces may repeat and skip. A field that names the transaction before would be a new format, and would promise
something else, since one lost transaction would then block all later ones.

A user who cannot trust its gateway sends the second transaction once the first is saved.

An honest gateway's connection can also be reordered by [a liar on duty](a-third-gateway-changes-a-connections-order.md), for the same reason.

A second model checked this argument, and found no hole.
