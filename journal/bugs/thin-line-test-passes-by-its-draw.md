# The test of a leader on a thin line passes by its draw

**Found by** CI on `41f4464f`, where `a_leader_on_a_thin_line_is_passed_over_…` failed. It passed again on `4f7290c4`, with no fix for it.

**How it shows.** We ran its scenario with seeds 1 to 30 on the program of 0.4.0. With seed 11 the thin gateway led, and users waited 253 ms. With seed 26 it did not lead,
but the p99 reached 3.2 s. On `4f7290c4`, seed 2 of seeds 1 to 6 behaves as 11 did. So the fault is an old one, and any change of the draws can bring it into CI.

**Cause,** from traces on `143f1028`, where seeds 5, 13 and 16 of 24 fail. The line turns thin only 2 s before the turn, and barely fails to carry the gateway's own traffic.

- With seed 13 the trial met a standing queue. The empty ping was as late as the long ones, so the line passed. The transport was sure of the rate 0.4 s before the turn, too late to decline. The gateway gave the turn up after 0.3 s.
- With seed 5 the gateway declined, but the transport took its cut for a hiccup. The line filled again, and its own users' p99 was 73 ms for a second.

**Open.** No fix was tried. The test now [judges 48 seeds](../tests-over-seeds.md).
