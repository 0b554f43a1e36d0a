# The first budget for retries failed sends that 0.6.0 saved

**Found by** a model that was asked to break [the budget](../retry-budget.md). No release had these three bugs.

| How it showed | Cause | The fix |
| --- | --- | --- |
| Of 1,000 sends that waited out an outage, 62 were saved in the 3.5 s that they had left. | The budget had faded, and grew by only a quarter in each round trip. That pace suits a gateway that is busy, and not one that was away. | A retry that follows a fault earns 8, and one that follows an overload still 1.25. |
| After a stall of 70 s, live sends expired behind those that had expired already. | A retry that learnt of its expiry earned nothing. | A verdict earns as a promise does. |
| A payment was saved through a third gateway, and its wait for `final` then timed out on two frozen ones. | Reads moved only to the gateway that ranked best for sends. | Reads begin at the gateway that gave the last promise. 0.6.0 had the same delay whenever a hedge won. |

The larger refund cannot feed an overload for long: a send that is then refused as busy is back at the smaller one.

**Tests.** `client::a_thousand_sends_return_within_a_few_round_trips_of_an_outage` and its twin in `overload.test.ts`, `client::sends_that_expired_in_an_outage_…`, and "reads begin at the gateway that gave the last promise".
Rust's half of the last has only its case. The cases are `sends-time-out-seconds-after-a-short-outage-has-ended`, `expired-sends-starve-live-ones-after-a-long-stall` and `wait-for-final-asks-frozen-gateways-that-its-send-has-just-passed-over`.
