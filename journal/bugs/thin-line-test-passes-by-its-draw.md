# The test of a leader on a thin line passes by its draw

**Found by** CI on `41f4464f`, where `a_leader_on_a_thin_line_is_passed_over_…` failed. It passed again on `4f7290c4`, with no fix for it.

**How it shows.** We ran its scenario with seeds 1 to 30 on the program of 0.4.0. With seed 11 the thin gateway led, and users waited 253 ms. With seed 26 it did not lead,
but the p99 reached 3.2 s. On `4f7290c4`, seed 2 of seeds 1 to 6 behaves as 11 did. So the fault is an old one, and any change of the draws can bring it into CI.

**Open.** The cause is not traced.
