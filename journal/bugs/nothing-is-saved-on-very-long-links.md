# Nothing is saved on links with a delay of one second

**Found by** the tester `record`, a model, on 0.4.0.

**How it shows.** With 1 s each way and no loss, 32 takeovers failed in 70 s. Saving resumed within 5 s of the delay's end.

**Cause,** by reading. An attempt gets 2.6 s at most, and needs four legs.

**Open.** No fix was tried. The case is `nothing-is-saved-on-links-with-a-delay-of-one-second`.
