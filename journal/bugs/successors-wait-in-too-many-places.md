# Successors are refused falsely, overtaken or dropped

**Found by** the testers `history` (the second row), `queues` (the fourth) and `record`, all models, on 0.4.0.

| Case | How it showed | Cause |
| --- | --- | --- |
| `only-submission-of-a-successor-is-refused-and-ordered` | A transaction that was sent once was refused, and is in the log. | `outbox/orphans.rs` took a forwarded successor back, and gave it the limit of an ancestor that was in fact saved. |
| `gateway-refuses-a-successor-that-it-has-forwarded` | The same for a repeat. | Admission did not look where it had been taken to. |
| `plain-transaction-overtakes-a-successor-on-one-stream` | With no fault, about 60% of such pairs changed places. | A waiting successor held nothing up. |
| `successor-is-overtaken-when-its-predecessor-comes-on-another-stream` | The same. | The same |
| `successors-are-refused-behind-a-predecessor-that-waits-at-the-gateway` | The refusal named a predecessor that the gateway held. | A woken successor waited for credit while its own successors' time ran. |
| `stopping-gateway-drops-a-waiting-successor` | After SIGTERM it got no answer. | `pending` did not count it. |

**Fix.** [A successor moves only forward](../where-successors-wait.md). That entry also has the cost, and a first attempt that failed. A gateway that is behind now says `unavailable`, not `predecessor_missing`.

**Tests.** Those in `crates/protocol/src/gateway/tests/successors/holding.rs`, and the simulator's check of a connection's order.
