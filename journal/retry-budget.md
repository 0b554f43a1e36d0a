# One budget for a client's second offers

The shipped clients kept an overload alive ([the bug](bugs/clients-keep-an-overload-alive.md)). Each send had its own timer, and went round the gateways by itself.
The policy is now one piece of logic for each language, with no I/O and no clock: `crates/client/src/retry.rs` and `clients/typescript/src/retry.ts`.

Two needs pull against each other. When the whole chain is slow, almost nothing may be sent again. When one gateway is dead, thousands of sends must leave it within a second.
At first the two look alike. A probe tells them apart: if another gateway saves a later offer at once, the trouble is the first one's, and its sends move without paying.

| Rule | Why |
| --- | --- |
| A new send earns a tenth of a second offer. Hedges, retries and last lookups pay. | It bounds the extra work, whatever its cause. |
| A retry that saves what no gateway held earns 1.25. | A full pipe makes no new sends, so its refused ones would return at 1.5 a second. A second copy of a held transaction earns nothing, or it would feed itself in an overload. |
| While refused sends wait for the budget, hedges get none. | Hedges come earlier, and would take it all. |
| A turn starts when the offers ahead are answered. Each answer accounts for the time that a line of 200 kbit/s needs. | The client's own queue does not count, and a gateway that trickles still becomes late. |
| Patience is twice the gateway's usual wait, from 1 to 4 s. | Without the cap, a slow liar could buy any patience. |
| A gateway that may be down gets two second offers a second. For a silent one, those take a new connection. | Probes then reach all gateways at once. And a stream can wait out a stall of 20 s, where it ended after 5 s and had everything sent again. |

## Options that lost

The tester who found the bug ran the first two. The others lost on paper.

- **Five seconds of patience** ended the overload in 2 runs of 2, and makes every failover five times as slow.
- **A pause from 1 s after each failure** did so in 1 of 1. It still sends everything in flight again, and delays the move from a dead gateway.
- **A plain budget with no free move.** At 5,000 sends in flight and a budget that doubles, leaving a dead gateway takes 11 more round trips.
- **The lab's own rule,** to move all sends once after 300 ms of silence. A stall of the chain then doubles the work when it ends.
- **Hedges that discount the client's queue.** A deep queue and a steadily slow gateway look alike from above the socket, and only trying another gateway tells. So hedges are as they were, and a slow uplink can still move a client to another gateway.

## Measured

Eight gateways on one core, 48 pipes on three others, at half the capacity. One run each, on a busy machine, with debug builds. The ratio is from the cause's start until waits were usual.

| Cause | A retry earns | Usual waits after | Checked for each saved |
| --- | --- | --- | --- |
| Twice the capacity for 5 s, in 0.6.0 (by the tester) | | never | 10 to 27 |
| The same, two runs | 1.5 (6f5defd6) | 10 s; 15 s | 1.5; 1.55 |
| The same | 1.25 | about 15 s | 1.3 |
| Three gateways frozen for 8 s | 1.5 (6f5defd6) | 15 to 20 s | 1.7 |
| The same | 1.25 | 15 to 20 s | 1.8 |

The two figures for a retry are within the noise there. In `few_retries_are_refused_by_a_gateway_that_takes_only_so_many`, 1.25 has about 1,560 retries refused for 5,000 saved.
A penalty for a refused retry was tried there too and dropped: it did little, and took a lone send's spare offers.

`scripts/time-clients`, before and after, in sends a second. Rows that the change cannot reach moved by up to 45% between the two runs, so these show only that nothing collapsed.

| Payload | Pipe | Rust's `send` | TypeScript's `send` |
| --- | --- | --- | --- |
| 110 B | 19,506; 22,267 | 28,474; 30,592 | 9,127; 10,570 |
| 6,000 B | 1,745; 1,953 | 2,114; 2,010 | 234; 252 |
| 128 KiB | 136; 155 | 166; 151 | 98; 79 |

Rust's processor time for a small send was 32.2 and 32.4 µs.

## The lab still has its own retries

A trial, dad015b1, has `run` and `simulate` use this policy. It found that pauses after faults grew too long, which is fixed.
It passed 23 of the 24 tests of `simulations` without many seeds, and after that fix the last one too. Two floods saved everything. The four tests over 48 seeds were not run to their end.
By reading, it fails `a_client_waits_as_long_as_a_refusal_asks`, since the libraries try a second gateway at once. It also changes what the lab measures:
clients leave a silent gateway after 1 s and not 300 ms, and without `traffic.hedging` they do not return to it.
The libraries have since [mended both](bugs/clients-leave-a-silent-gateway-late.md). [A second trial](one-deadline.md#the-lab-with-the-shipped-retries-and-repeats-without-a-rule) failed a test of floods.

## What remains

The aims were 15 s and a ratio of 1.5, and the stall misses both. Nearly all of the excess is refusals, not second copies: 36,000 `unavailable` and 74,000 `overloaded` for 126,000 saved.
The gateways count those as checked, and saved a third of their capacity in the first 10 s after the stall.

- A client with one send still makes about five offers in a stall of 8 s, since it must leave a dead gateway within a second. Only a gateway's word that the whole chain is slow can stop that.
- Nothing slows a client's *new* sends, which seem to be refused once each while the overload lasts. They could wait behind the refused ones, which is untried.
- A gateway takes everything while the log stands still, and checks a repeat's signature before it knows it for one.
