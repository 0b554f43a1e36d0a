# The exchange's admission takes the feed's time for its own lag

**Found by** the tester `apps`, a model, on 0.4.0.

**How it showed.** Every gateway refused every user while one slot ran on for over 10 s, and always on a chain before version 5.

**Cause.** The copy called itself behind if the feed's time was 10 s before its clock. That time stops at a slot's scheduled end, and is 0 before version 5.

**Fix.** The copy asks a node once a second where the log ends. It is current if it has reached an end of the last 10 s, and its feed has moved in that time.
It does not ask whether a gateway is ready, since none is while its admission fails. No wall clock is read.

**Cost.** One `tw_status` a second.

**Test.** `a copy is current while one slot runs on…` in `exchange.test.ts` tests the new judgement, and so cannot run on the old code. The cases
`exchange-turns-all-users-away-while-one-slot-runs-on` and `exchange-admits-nobody-before-version-5` failed on 0.4.0, and came out right.

**The fix had a bug of its own,** which the tester `gwei`, a model, found. A copy that kept up with a follower far behind called itself current, and refused funded users
(`exchange-refuses-funded-users-while-its-follower-is-far-behind`). A follower's word now counts only while it is ready. So a follower without a parent no longer serves admission.
