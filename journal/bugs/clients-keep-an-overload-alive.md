# The shipped clients kept an overload alive, or made one

**Found by** the testers "stress" and "clients", both models (N2.1; K7).

**How it showed.**

1. At half the capacity, a surge of 5 s or a stall of 8 s never ended. Gateways checked 10 to 27 submissions for each that was saved.
2. 1,000 sends that timed out opened 2,000 connections to each gateway.
3. On an uplink of 5 Mbit/s, a pipe with eight URLs sent everything three times, and a third of its sends failed.
4. On that line, 32 payloads of 128 KiB went at once, and nearly all outlasted the gateway's 10 s for a body.

**Cause.** Each send decided alone. It left a gateway a second after its offer, though that waited behind the client's own bytes, and repeated its round after a fixed pause.
Nothing bounded the sum of retries, lookups, connections or uploads. Streams also ended after 5 s of silence, so a stall had everything sent again.

**Fix.** [One policy with one budget](../retry-budget.md), which has the options that lost. Calls to a node take turns, 16 at a time of each kind. Uploads have a window that follows the line.

**Cost.** A large transaction's timeout can start late. A send that fails in a crowd may end as unknown without a last lookup. A gateway that was slow before it died is left after up to 4 s, unless hedges show it sooner.

**Tests.** `crates/client/src/retry/tests.rs`, the tests in `uploads.rs` and `connections.rs`, `sends_that_time_out_together_and_their_lookups_open_few_connections`, and TypeScript's `overload.test.ts`.
