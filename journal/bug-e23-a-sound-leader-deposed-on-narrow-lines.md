# E23: a sound leader is deposed in one run of `narrow-lines` in ten (open)

**Found by** the project's own runs of `simulate`, with seeds 21 to 31. It was never traced.

**Run again** with seeds 21 to 24, there was no needless takeover and no violation, and the longest gap was 345 ms. Four runs would miss one in ten two times out of three, so this does not show that it is gone.
The other seeds were not run, no code changed, and there is no test.
