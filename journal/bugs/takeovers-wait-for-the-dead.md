# Takeovers wait for the dead

**Found by** a model's [second reading](../second-reading-of-retired-rules-and-handoffs.md) of simulated runs. There were two delays.

**After a restart of all**, gateways chose among the next three slots for 1.2 s, since a gateway that is still starting looks dead. With three dead leaders in a row, saving waited that long.
They now do so only while gateways keep arriving. After a lull of 400 ms the rest are passed over. A set that starts with longer lulls may begin a few slots ahead of the clock, as it did after 1.2 s.

**In a long takeover**, a gateway that had died since the first attempt counted as up for two periods of presences and the detector's patience. Both grow with each attempt, so slots that needed it were tried for up to 2.4 s.
Every live gateway now speaks at each retry, and one that has not after half an attempt's time is taken for dead. It gets that long because each slot that is passed over is used up.

**Tests.** `a_long_takeover_tries_no_slot_that_needs_those_who_have_died_during_it` was expected to fail, and passes unchanged.

`gateways_that_have_just_started_pass_over_three_dead_leaders_at_once` also passed unchanged at first, and **was then replaced**. It killed five more gateways after the restart, and timing decides which.
After a merge, those five left no slot that could run for 2.5 s, which is a stated wait and not this bug. The test now has the restart alone, with the same seeds and a limit of 1.5 s in place of 2.
`the_dead_are_benched_by_gateways_that_have_just_started_or_woken` still has the further deaths.
