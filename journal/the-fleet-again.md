# The fleet again

## The question

[The whole fleet](the-whole-fleet.md) failed, and the damping of loans that followed has run only in a model. That run also had 401 machines, and among more than 256 their tunnel delays the first packet to a peer, by up to seconds.

1. Does the damping hold on real machines?
2. Can 2,000 followers fit on under 256 machines, eleven on eight cores?
3. What do gateways do for followers in a surge, that costs their users?

One machine cannot run hundreds of followers at the peak. About 600 fill the gateways' places and make trees three deep, so that is the first step. The whole fleet follows on the release.
