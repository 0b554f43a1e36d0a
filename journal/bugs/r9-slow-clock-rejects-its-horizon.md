# R9: a restarted gateway with a slow clock rejects its horizon

**Found by** a design review by reading, which a model did.

**How it showed.** A unit test bears it out; it was not run on real processes. With five answers among eight, the horizon is the highest wish. If only one or two peers had made that wish,
a gateway whose clock was minutes slow took it for a lie. It never rejoined, and without it there was no quorum to move the wishes on.

**Cause.** A horizon is believed if three peers have wished that far, or if the clock allows it. That clock was the gateway's own.

**Fix.** It is the later of its own and the third-highest of its peers' times, which come with their answers. Two liars still cannot raise it. **Cost.** None.

**Test.** `a_restarted_gateway_with_a_slow_clock_takes_a_horizon_that_the_peers_clocks_allow`. It was seen to fail without the fix.
