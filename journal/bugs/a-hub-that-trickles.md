# A hub that trickled held its zone up for a second

**Found by** a model that read the hubs' code as a tester. No release had it.

## How it showed

A lying hub confirms each batch at once, and passes on one for each gateway every 30 ms. Its neighbours' users waited until the slot ended: a p99 of 578 ms and at most 886 in `simulate`, and 1.0 to 1.1 s in the test below.
No promise broke and no leader was blamed. The design expected such a hub to cost 70 ms at most.

## Cause

A gateway asked the leader about gaps only when its stream stood still. Each batch that trickled through counted as progress, and also made the gateway ignore an answer that was on its way.
Before hubs, only the leader could make a stream slow without stopping it.

## The fix

While it has hubs, a gateway notes how much it has sent every 100 ms and a round trip. If the leader has not taken that by the next time, it asks whether the leader *has* it. A gap there cannot be a sound hub's doing.
So the gateway sends all the rest directly, and uses no hub for the slot.

| Also considered | Why not |
| --- | --- |
| Leave a hub whenever answers are late | A slow leader would drive all gateways back to copies at once. |
| The usual probe, sent more often | It asks about everything sent, and always overtakes the newest batches. Its wait also grows with the delay that the hub adds. |
| A shorter period | A pool can wait in a busy leader's queue for checks while the probe passes it. We could not measure how long. |

A hub can still add up to 100 ms unnoticed, or twice that once in its slot. A leader whose checks are 100 ms behind is also taken for a bad hub, and gets each gateway's window once more.

**Tests.** `hubs_that_confirm_batches_and_hold_them_back_are_soon_left`, `a_stream_that_moves_but_trails_leaves_its_hub_only_if_the_leader_lacks_an_old_batch`, and `scenarios/hubs.toml`.
