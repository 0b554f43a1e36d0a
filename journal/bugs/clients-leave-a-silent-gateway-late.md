# Clients left a silent gateway late, and some never came back

**Found by** a model, when it had the lab run the libraries' retry policy.

**How it showed.** Sends that no hedge rescued waited a second for a gateway that had stopped answering. The lab's own clients leave after 300 ms, so no benchmark showed it.
Sends that are not hedged then stayed away from their preferred gateway for good.

**Cause.** One patience served for a slow gateway and for a silent one. And only an answer cleared a gateway's failure, which no such send would ask for.

**Fix.** In Rust and TypeScript, a gateway that answers nothing at all is silent after a quarter of the patience, or four usual waits. A client that knows no usual wait keeps the whole patience.
When a failed gateway's rest is over, one send goes there as a probe.

**Measured.** In `simulate`, with the busiest of 16 gateways frozen, the longest wait was 319 ms with this policy, and 387 with the lab's.

**Cost.** A stall of the chain is probed from 0.3 s on, within the same budget. A probe of a gateway that is still silent delays that one send.

**Tests.** `thousands_of_sends_leave_a_silent_gateway_well_within_the_patience_…` and `sends_that_are_not_hedged_return_to_their_gateway_behind_one_probe`, with their twins in `overload.test.ts`.
