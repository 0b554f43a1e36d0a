# Nothing is saved on links with a delay of one second

**Found by** the tester `record`, a model, on 0.4.0.

**How it shows.** With 1 s each way and no loss, 32 takeovers failed in 70 s. Saving resumed within 5 s of the delay's end.

**Cause.** An attempt gets 2.6 s at most, and needs four legs.

**Fix.** The timers of a handoff grow with the part of the measured round trip that is over 600 ms. That measure is the least of 30 s, so it rises late and falls at once (`7e152085`).

**What is left.** Saving resumed 38 s after the delay began, and handoffs still often fail. In four simulated runs each, the longest pause was 0.8 s at 400 ms each way, 6.8 s at 600 ms, 11.2 s at 1 s and 20.8 s at 1.5 s.

**Test.** `the_chain_saves_on_links_with_a_delay_of_one_second`, whose plans settled nothing before. The case is `nothing-is-saved-on-links-with-a-delay-of-one-second`.
