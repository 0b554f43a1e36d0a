# A sound node stays unready after the chain's time goes back

**Found by** the tester `queues`, a model, in [the fix for late logs](follower-is-ready-while-far-behind.md).

**How it shows.** Seven of eight gateways restart with clocks 8 s slow. The eighth and a follower keep up, and still say "catching up" 80 s later. By the code that lasts seven hours, or until they restart.

**Cause.** `Recency` allows for time that goes back only if it watches that without a break. After a stall it looks just like a queue.

**Open.** No fix was tried. We kept the earlier fix, since a stale node that is ready needs only a slow line, and gives wrong answers.
The case is `follower-stays-unready-for-hours-after-gateways-restart-on-slow-clocks`.
