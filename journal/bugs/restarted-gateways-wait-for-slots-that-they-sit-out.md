# Restarted gateways put off a takeover by a second

**Found by** `sim::benches_outlast_a_restart`, once hubs had changed its draws. Saving paused for 2,340 ms, where 2,300 are allowed.

**Cause.** For 1.2 s after a start, a gateway wishes at most two slots ahead of the clock, since it cannot tell the dead from those that are starting too. Twenty had restarted while slot 6 was due, and some sat out
the slots below 9. The first slot that could run was 10, so nobody sealed for it until the 1.2 s were over.

**Fix.** In a takeover, the two slots count from the first one that a quorum can arm. No wait would bring the earlier ones back.
