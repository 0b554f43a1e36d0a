# Nothing is saved on links with a delay of one second

**Found by** the tester `record`, a model, on 0.4.0.

**How it shows.** With 1 s each way and no loss, 32 takeovers failed in 70 s. Saving resumed within 5 s of the delay's end.

**Cause.** An attempt gets 2.6 s at most, and needs four legs.

**Fix.** The timers of a handoff grow with the part of the measured round trip that is over 600 ms. That measure was first the least of 30 s (`7e152085`), and saving resumed 38 s after the delay began. It is now the least of 2 s.

**Cost.** A queue that holds round trips above 600 ms on a third of a gateway's links lengthens its timers too, so a dead leader is then noticed later.

**What is left.** In one run on real processes the log grew again 10 s after the delay began, and a later handoff paused it for 12 s. In the case, what users sent 10 s into the delay was saved 19 s later. Handoffs still often fail. In four simulated runs each, the longest pause was 0.8 s at 400 ms each way, 6.8 s at 600 ms, 11.2 s at 1 s and 20.8 s at 1.5 s.

**Test.** `the_chain_saves_on_links_with_a_delay_of_one_second`, whose plans settled nothing before, `the_present_round_trip_soon_follows_a_delay_of_a_second_and_its_end` and `the_timers_allow_for_a_long_round_trip_before_it_counts_as_distance`. The case is `nothing-is-saved-on-links-with-a-delay-of-one-second`.
