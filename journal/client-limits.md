# What one client can hold and submit

## The problem

A stress test ended a gateway with unfinished WebSocket messages, locked `/healthz` out with idle streams, and wrote 126 MB/s
into the ledger from one address. The limits counted requests once they had been parsed, and responses that had succeeded. Reading
the rest of the API for the same kind of fault found five more:

- A WebSocket kept 1 MiB for good after one *finished* message of that size.
- A stream's unfinished frame and its unwritten answers were not counted.
- Errors were not counted, though a batch of 2 KB brings 1,000 of them.
- An HTTP body was charged for the length that it claimed, so headers alone could take the budget.
- A trusted proxy passed its freedom from limits on to all of its users.

## Figures

`scripts/crowd` starts eight gateways and three replicas on loopback, and caps the address space of one gateway at about 1.1 GiB more than
it uses. Each untrusted address opens 100 connections. The figure is the growth of peak resident memory, in one run. `7de8819` is its
released build. The new side is a development build with `f36dff7`. The machine was busy, so nothing here was timed.

| Trial | `7de8819` | `f36dff7` |
| --- | --- | --- |
| 2,000 WebSockets, each one byte short of a 1 MiB message | aborted at connection 933 | 110 MiB |
| 2,000 WebSockets, each idle after a whole 1 MiB message | aborted at connection 985 | 34 MiB |
| 8,000 streams, each one byte short of a 128 KB frame | aborted at connection 7,220 | 146 MiB |
| 16,384 idle streams | 33 MiB; `/healthz` and a newcomer got 429 | 41 MiB; both got 200 |
| 16,384 idle WebSockets | 267 MiB; `/healthz` and a newcomer got 429 | 178 MiB; both got 200 |
| One address sends frames of 100 KB for 5 s | all of 1,825 MB/s reached the parser | 13 of 1,739 MB/s, the first second's burst included |

The frames of the last row are not valid transactions, so it shows the limit and not what a chain can save.

## Choices

**The API reads WebSocket frames itself.** The first plan was to count bytes beneath the library. That would have mended the first row and
not the second: tungstenite keeps its buffers at their largest size, and offers no way to see or shrink them. Charging each connection for its largest message
would have ended most subscriptions, whose pages are large. So tungstenite now does only the handshake and the frame headers. The
cost is 130 lines of decoder, with a fuzz target. Its speed has not been compared with the library's.

**Small requests are free, and hoarders stop at half.** With one flat budget, eight addresses could have refused everybody else. Now the first 8 KiB
come with the connection, and a client with little may use a quarter that the others cannot. About 64 more addresses can still take that quarter,
for `stall_ms` at a time. Requests of over 8 KiB and responses of over 16 KiB are then refused.

**Connections make way, and health checks have spare places.** These were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| Keep some connections for trusted addresses | Behind a proxy, the idle streams come from a trusted address too |
| Close every idle stream | A quiet sender keeps its stream open on purpose, and one byte defeats the timer |
| Let a client hold no more than is left free | Taken one after the other, 172 addresses fill the node, against 164 |
| Always evict somebody | A node that is honestly full would drop working connections instead of saying 429 |
| Evict the idle or the greedier; let the rest ask only for health | chosen |

**10 MiB/s for each client.** That is the existing 25,000 requests a second at 400 bytes each, so a sender of ordinary transactions meets no new limit.
The refusals are the old `overloaded` and `rate_limited`. Trusted addresses stay exempt: load tests send 80 MB/s or more from loopback, which no
useful limit would pass. To keep a proxy from being a way around, the node believes its `X-Forwarded-For`, which can only lower a request's rights.
The limit holds for one address at one gateway. Many addresses can still fill the ledger, and only a price would stop that.

## Wrong guesses

- A spare connection first waited for its socket to be readable. A newly accepted socket was reported so at once, and a silent one got no 429. It now peeks.
- The first cap was on data size, at 768 MiB above the start, and the old build passed it: the allocator had reserved 1 GiB already.

## What it costs

A client that has gone looks like one that has only closed its sending half. Its waiting calls therefore run to their end, at most 120 s, where they
used to be cancelled. Their connections count as idle after `stall_ms`, and make way.
