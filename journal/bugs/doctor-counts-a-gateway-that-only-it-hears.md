# `doctor` counts a gateway that only its own node hears

**Found by** the tester `queues`, a model. 0.4.0 has it too.

**How it shows.** One of eight is down, and a firewall lets a second reach only one gateway. `doctor` there shows one to spare, and the stop that it allows halts the chain.

**Cause.** It takes its own node's count, and a gateway that hears no quorum still calls itself fit.

**Open.** No fix was tried. The case is `doctor-counts-a-gateway-that-only-its-own-node-hears`.
