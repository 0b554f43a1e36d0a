# A repeat over a limit is reported as expired

**Found by** the tester `b-order`, a model, in the fix of [the refused repeats](repeats-are-refused-at-a-limit.md). No release has it.

**How it showed.** A client sent 200 saved transactions again, with 100 allowed in flight. Half failed at once with "it has expired, and may have been ordered before".

**Cause.** The stream answered them with `unknown`, which both clients read as expired and do not retry.

**Fix.** Such a repeat waits in its stream until there is room (`api/src/postponed.rs`), and then gets its position. The same goes for one that finds the node's input queue full. No answer that clients of 0.4.0 know would do: `overloaded` is the earlier bug, and closing the stream makes a client send everything again to a gateway that is already full.

**Cost.** While repeats wait, the stream's new transactions are refused as `overloaded`, and from 128 KiB of them on it is not read. They are tried every 20 ms. If the client's buffers have no room for them, the stream is closed.

**Tests.** `api::repeats_over_a_limit_get_their_positions_on_a_stream`, `api::a_gateway_at_a_limit_refuses_only_what_is_new`, and the case `repeat-over-a-limit-is-reported-as-expired`.
