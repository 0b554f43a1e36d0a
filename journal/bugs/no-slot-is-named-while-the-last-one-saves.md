# With less than a quorum of disks, no status asked for the sign-off while the last slot still saved

**Found by** `sim --mix losses --seed 6100004006` on `97d5cb50`. It reports that saving never resumes, and that 356 saved fragments have not settled.

**What happens.** Seven of 16 gateways are wiped just after they have sealed for a takeover. The takeover goes through, and its slot saves on the nine disks that are left. A quorum is ten, so nothing becomes final, and no later slot opens.
The plan's operators look once, 9 s after the loss. No status names a slot then, so they order nothing. Gateways first give up on the slot at 22.8 s, and the chain waits to the end of the run.

**It is a wait, and no loss.** With one more look at 19 s or at 45 s, the operators sign off and the same seed has no violation.

**Open,** with no test. The plan is unchanged, so the seed fails on builds whose timing leads there, such as `43474e4c`. On `35187290` it passes by its timing. Either a status should name the slot sooner, or the plan's operators should look again. We did not trace why it names none at first.
