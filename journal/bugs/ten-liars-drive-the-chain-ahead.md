# Ten liars drive the chain far ahead of the clock

**Found by** a trial of the simulator beyond its limit of two liars, which a model ran. It has not been shown on real processes.

**How it showed.** Ten of 24 gateways sent wild numbers, and a leader restarted. In three runs of eight the chain went 60 to 170 slots ahead of the clocks, where a slot may start 32 s early. With three such liars among 32, none of eight runs did.

**Cause.** The other 14 are a bare quorum, so with one of them away no slot can be armed without the liars. They say that they are bound to a far slot. When three gateways say so, [the chain goes on from there](../restarts.md#a-whole-set-that-starts-on-wrong-clocks).

**Why it stays.** Honest gateways say the same after a leap on wrong clocks, and cannot take their votes back. The others hear the same in both runs. To refuse would stop saving until the time had caught up, in the honest run too, against promise 10.
Asking for more than three such words does not help where those gateways are needed for a quorum. Asking for evidence does not either: a gateway that has restarted has only its peers' word for its horizon.
It takes more than two liars, with whom [the chain can stop](../../docs/promises.md#who-counts-as-a-liar) as well. No saved promise was lost in those runs.

**Test.** `sim::ten_liars_cannot_drive_the_chain_far_ahead_of_the_clock` is expected to fail.

[A lesser form](head-start-counts-takeovers.md) needed no liar.
