# E22: a slot that was opened in vain costs seconds

**Found by** the simulator's campaign on 7dd8592, as stalls of over 5 s with no fault in force.

**Run again,** none of its seeds has such a stall: `crashes` 2019028, and `liars` 2035500, 2078943, 2005671 and 2096348. That proves little, since any change to the traffic changes a seed's course.
The last 400 fresh seeds each of `crashes` and `liars` had none either. 600 earlier ones of `liars` had three, none over 10 s, and those were not traced.

The cause is still there. Gateways can seal for a slot whose leader has already opened it on a closing that is never saved, and it cannot open twice. By reading, that costs one attempt, of 0.85 s on a calm chain. The grace period that made it seconds is gone.
No code changed for this.

After [the changes to attempts](live-leaders-stop-their-signs-of-life.md), those five seeds and 40 fresh ones each of `crashes` and `liars` had no violation.
