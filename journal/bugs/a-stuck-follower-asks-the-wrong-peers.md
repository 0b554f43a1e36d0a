# A stuck follower asks the wrong peers

**Found by** a model, which upgraded 12 followers below eight gateways of 0.5.0, six at a time. It was never released.

**How it showed.** After the second six, each follower had 50 to 80 incomplete bundles. They lagged by 5 s in the median and 8.7 s at most, on a log of only 0.1 MB/s.

**Causes.** They come from the code and the followers' counters. A follower that fetches waits 1.6 s after each request that brings nothing.

1. It asked the last peer that had helped three more times, however long ago that was, and even after it declined. That alone is nearly 5 s.
2. It then picked from its sample, which is mostly followers with the same gap. Those had had their chance to lend.
3. Once answers came, it no longer allowed for how long they take. On a slow link it was sent over 52 MB for a log of 42. The test of that had been deleted, though followers still fetch pages.

The same code takes a follower off a branch that has lost, so this is not only about upgrades.

**Fix** (`686bc76a`). One useful answer earns a peer one more request. A follower that knows of a gap asks a gateway of its sample every other time. It adds the same back-off as a gateway. None of this adds a request.

| Programs | Load average | Incomplete bundles each | Followers' median lags, ms | Most, ms |
| --- | --: | --: | --: | --: |
| Before | 298 | 52 to 81 | 4,400 to 5,800 | 8,711 |
| After | 94 | 3 to 11 | 26 to 40 | 2,096 |
| Before, beside the next | 216 | 1 to 16 | 1,000 to 1,700 | 3,273 |
| After | 208 | 4 to 24 | 120 to 390 | 4,209 |

These are single runs on four full cores, with unlike gaps, so **they do not prove the gain**. With only half of the followers upgraded, the last run was worse than the one beside it: medians of 1.6 to 2.3 s against 0.9 to 1.3, at old and new followers alike.
A new follower still waits 1.5 s before it closes a gap below old gateways. With half of the gateways upgraded, the worst lag was 0.6 s, so upgrade gateways first.

**Tests.** `protocol::a_peer_that_has_helped_is_asked_again_only_while_it_helps`, `protocol::a_follower_with_a_gap_asks_a_gateway_every_other_time` and `protocol::a_slow_follower_is_sent_little_twice`. Each was seen to fail without the fix.

**The wait itself was the main cause.** Below old gateways nobody streams or lends, so each gap took 1.5 s, and each refusal as long again. Before version 7, a follower that knows of a gap now waits 0.2 s, and asks the next peer at once.
Twelve followers were upgraded in pairs below eight gateways of 0.5.0, on four busy cores (`788ee9c8`, single runs). Most of what is left is the second after a restart, before a follower joins the old trees.

| Lag p99, ms | At 1.6 MB/s | At 3 MB/s |
| --- | --: | --: |
| Before | 2,187 | 7,012 |
| The shorter wait | 1,712 | |
| And the next peer at once | 1,348 | 1,405 |
