# A hub had one room for all, and dropped what did not fit

**Found by** a model's review of the design, and again by a model that traced takeovers.

**How it showed.** A hub held 256 KiB for all gateways together, its own users and spares included, and dropped the rest in silence. One gateway that ignored its limit could fill that, and have ten times its bytes sent on.
With no liar, a busy witness's own backlog after a stall overflowed it. Those batches came again only after a probe, uncopied, and their gateway then left its hubs for the slot.

**Cause.** The limit of 600 kB a second bound only the sender.

**Fix.** The hub holds each other gateway to the same limit, with 400 ms of slack for its own stalls. Its own batches are bounded by its send window. What exceeds one pool leaves in several.

**Tests.** `a_gateway_that_floods_its_hub_gets_only_its_share_and_crowds_nobody_out` and `a_witness_pools_all_of_its_own_backlog`. Both fail with the old hub.
