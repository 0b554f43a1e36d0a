# Bug 16: `send` said "refused" for a payment in the final log

**Found by** the independent test of the clients, which a model ran.

**How it showed.** One gateway had a transaction ordered, and answered `overloaded`. The command printed "refused" and no id, though an
honest follower in its list held the promise. The user sent again, and paid twice.

**Cause.** The Rust client sorted each answer into "may have taken it" and "did not", and believed an unsigned refusal. That flag
lived in one loop, so a second `submit` of the same bytes forgot the first. Its last lookup, when it made one, stopped at the first
node's null.

**Fix.** A submission is a `Delivery` (`crates/client/src/send.rs`), and one function gives its verdict.

| Verdict | Needs |
| --- | --- |
| a promise | its evidence, from any node |
| `Refused`, `Lost` | a fault that the client sees itself (chain, signature), or the final log's proof of expiry |
| `Unreachable` | fresh bytes (`send`, `submit_new`), and no connection to any node |
| `Unknown`, with id and expiry | nothing: it is all the rest |

Before it says `Unknown`, the client asks all its nodes at once for a promise. `lookup`, `read` and `block` ask the next node after a null.
The gateways' side is [E34](e34-repeat-refused.md).

**A first idea that I dropped.** Keeping `Refused` when every gateway refuses would have kept the old messages. But the list may hold one
gateway, and the same bytes may have been sent before. I also meant `submit` to return `Unreachable` when no connection is made. That is
true of the call and not of the transaction, and a caller would take it for leave to sign again.

**Cost.** An honest refusal ends as "may or may not be ordered", with the refusal as its reason. Certainty then takes `outcome`, which waits up
to 40 s for the expiry. A null costs one call to each other node. `Error::Unknown` has two more fields.

**Tests.** `crates/api/tests/api/verdicts.rs`: `no_word_of_a_gateway_makes_a_refusal`, `a_promise_that_any_node_holds_ends_a_submission` and
`a_failure_is_certain_only_if_the_client_can_see_why`. I saw all three fail before the fix. They replace
`a_refusal_is_reported_only_if_no_gateway_may_have_taken_it`, whose first assertion demanded this bug. The TypeScript client had it only
as [R15](r15-invalid-after-false-refusal.md).

**Case.** `testing/cases/clients/send-says-refused-but-is-ordered` passes, with and without `--control`.
