# A second set of costs, for crowded machines

## The problem

[The simulator's costs](whole-node-simulator.md#costs) came from two idle machines. It ranked variants the wrong way round: whatever traded bytes for sends won in virtual time, and lost on 64 real machines.

## What differs

Those machines' network is a tunnel that runs on their own four cores. A profile of a running chain showed about 80 µs for each send that arrives, and 8 µs for each further datagram.
A gateway on duty gets 10,000 sends a second.

`387bbc1` gives a simulated machine the tunnel's threads, which compete with the node's. Their costs, the spread of a hop's delay, the syncs and the machines' speeds
are from that running chain. The node's own code costs what it does on quiet machines. Nothing was chosen to make a wait match.

A trial that made the node's code 1.7 times as dear was not kept, since we have no record of a measurement behind that factor.

## Against the real runs

`peak` on 64 gateways, one seed in virtual time (`14283a5`). The real runs are those of [carrying](carrying.md), whose first two rows had another layout of threads. Cells are p50 / p99 in ms.

| Network | Real | Tunnelled | Its p99 against the real |
| --- | --- | --- | --- |
| Calm, 24 s, a leader killed | 34 / 58, 34 / 65 | 37 / 51 | -12%, -21% |
| 20% loss, the same | 38 / 74, 37 / 77 | 40 / 63 | -15%, -18% |
| In bursts of four, 12 s | 55 / 139 | 47 / 90 | -36% |

The tail is still too kind. No simulated machine loses time to other guests, and the real ones lost up to 27%.
These costs showed [two collapses](mirroring.md) that the quiet ones hide.
