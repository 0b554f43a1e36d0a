# Ten liars drive the chain far ahead of the clock (open)

**Found by** a trial of the simulator beyond its limit of two liars, which a model ran. It has not been shown on real processes.

**How it showed.** Ten of 24 gateways sent wild numbers, and a leader restarted. In three runs of eight the chain went 60 to 170 slots ahead of the clocks, where a slot may start 32 s early. With three such liars among 32, none of eight runs did.

**Cause.** The other 14 are a bare quorum, so with one of them away no slot can be armed without the liars. They say that they are bound to a far slot. When three gateways say so, [the chain goes on from there](restarts.md#a-whole-set-that-starts-on-wrong-clocks).

**Why it stays.** Honest gateways say the same after a leap on wrong clocks, and cannot take their votes back. The others hear the same in both runs. To refuse would stop saving until the time had caught up, in the honest run too, against promise 10.
Asking for more than three such words does not help where those gateways are needed for a quorum. Asking for evidence does not either: a gateway that has restarted has only its peers' word for its horizon.
It takes more than two liars, with whom [the chain can stop](../docs/promises.md#who-counts-as-a-liar) as well. No saved promise was lost in those runs.

**Test.** `sim::ten_liars_cannot_drive_the_chain_far_ahead_of_the_clock` is expected to fail.

**A lesser form needs no liar.** `crashes` 300003159 fails on 7ff0245 and on 6f6434a. All 18 gateways restart on clocks that are 120 s, or 60 slots, fast, while paths drop large packets for 40 s, so no takeover succeeds.
At 7.3 s they seal for slot 66, where those clocks show 63. The clocks are corrected at 7.5 s. Seals follow for 74, 76 and 82, and then keep pace with the time: 87 at 17.6 s, 96 at 35.6 s and 99 at 41.6 s.
Saving resumes at 45.5 s in slot 100. That is 18 slots beyond what the fast clocks would show, and the oracle allows 17. The run breaks no other check.

Those last three seals fit a head start of 62 slots, which is slot 66 less the slot that was due by the corrected clocks. So the likely cause is that `HeadStart::update` also counts the slots that a takeover had gone beyond the fast clocks, and then allows the usual 16 on top.
The trace does not show the head start itself. No fix was tried. `a_chain_that_started_on_fast_clocks_stays_within_its_head_start` is expected to fail.
