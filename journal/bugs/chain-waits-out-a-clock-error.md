# The chain waits out a clock error that is over

**Found by** the simulator's `liars` seed 2270109285 under version 5, and by the tester `money`, a model, with `chain-waits-out-a-clock-error-that-is-over`. They are one bug: the seed's clock step is 280 s.

**How it showed.** All gateways started on fast clocks and wished for slot 142, which was never armed. The clocks were set right. Three gateways restarted, one with no record, and rightly sat out every slot up to 142. The other six were no quorum, and nothing was saved until the clock came near that slot.

**Cause.** The chain leaps if three gateways show such a lead, and one with no record did not count. That exception dated from when such gateways took the schedule's end for their horizon after any sign-off. They do so now only once that end is signed off,
and signed-off slots are left out anyway. Two gateways that sit out beside a dead one would have stopped a set of eight in the same way.

**Fix.** A gateway with no record counts. And a single gateway's word is good as far as the listener has wished itself, so no liar can invent a lead.

**Cost.** After such a clock error, one liar can let takeovers run ahead as far as the wrong clocks went. The nearest slot that can run is still chosen first.

**Tests.** `an_emptied_gateway_counts_among_those_that_show_a_lead` plays the seed, and failed before. `gateways_show_a_lead_whether_or_not_they_have_a_record` and `fewer_than_three_gateways_show_a_lead_as_far_as_this_one_has_wished_itself` depend on no draw.
