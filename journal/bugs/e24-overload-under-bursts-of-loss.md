# E24: loss in bursts at peak can overload the leader

**Found by** the project's own runs of `bursty` and `fleet` on real machines.

It was not run again. It needs 64 gateways at peak load, and the one machine was too busy for such a run to say anything. The changes for [slow lines](e5-takeovers-fail-on-slow-lines.md) act once takeovers follow each other, and have not been measured at that load.

Later, 4 s of `bursty` ran in `simulate`, with the costs of crowded machines. All 160,183 transactions were saved, with a p99 of 85 ms and a longest gap of 31 ms. So it does not show there, but `simulate` is too kind to that scenario's tail, and no real machines ran it.
