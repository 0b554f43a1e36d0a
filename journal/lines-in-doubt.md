# Lines in doubt

**The modes were deleted, and [are back](#why-they-are-back).**

## The problem

When one takeover followed another, gateways took their lines for slow. They stopped copying, repeated four times more seldom, and began with windows of 2 and 8 KiB. A new leader signed only its opening until that was saved.
On starved machines this moved work to a leader that was already behind. On sound, distant links, two dead leaders in a row cost users seconds. A second mode changed seven decisions below 100 Mbit/s.

## What we tried

`bdbc4a46` deletes all three modes. Timers now follow the line's rate with no threshold, and a leader's repeats always back off. The failure detector still gets more patient after failed takeovers.

| Check | Without the modes |
| --- | --- |
| Three simulations of slow lines and of two dead leaders | Pass with seven seeds each |
| The other simulations of slow lines, and of a leader on a thin one | Pass |
| Floods on lines of 250 Mbit/s: runs of 48 that pause saving, where 9 may | **11** |
| Those that last long or depose a leader, where 1 may | **2** |

**The floods are open.** A nearby commit with the modes paused in 1 run of 18, which is too few to tell a cause from the draw. Those runs have hardly any takeovers, so the suspect is the backoff of repeats, and not the doubt.

## Why they are back

The floods turned out to be [the new pacer's fault](one-rate.md#why-the-old-pacer-is-back). But with the old pacer and without the modes (`3ed43746`), three other tests of whole nodes failed:

| Test | Without the modes |
| --- | --- |
| Bursts of large transactions on slow lines | Saving did not resume, where leaders had only been deposed |
| Lines far too slow for the load | A pause of 2,056 ms, just over its limit |
| A leader on a thin line | Its users waited for seconds in 2 of 48 seeds, where 1 may |

With the modes, all three pass. The last two are near their limits, and may be draws. The first is not near, so the modes stay until something simpler passes it.
