# `feed` prints nothing, and succeeds, behind a load balancer

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** With requests going in turn to a gateway and a sound follower, 10 of 20 runs lacked a final payment and exited with 0.

**Cause.** One node named the log's end, and the next had no page there yet. `feed_end` took that for an empty log.

**Fix.** The second read waits for up to 5 s, and no page is an error.

**Test.** `feed::an_end_that_is_named_and_not_shown_is_an_error` failed before the fix. The case `feed-prints-nothing-and-succeeds-behind-a-load-balancer` came out right.
