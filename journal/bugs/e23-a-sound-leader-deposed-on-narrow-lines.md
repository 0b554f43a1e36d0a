# E23: a sound leader is deposed in one run of `narrow-lines` in ten

**Found by** the project's own runs of `simulate`, with seeds 21 to 31. It was never traced.

**Run again** with all of those seeds, on 061abcd, there was no needless takeover and no violation. Each run had the one takeover that its paused leader causes, and the longest gap was 345 ms.
Eleven runs would miss one in ten about one time in three, and the seeds' courses have changed since. So this does not show that it is gone. No code changed, and with no run that shows it there is no test.
