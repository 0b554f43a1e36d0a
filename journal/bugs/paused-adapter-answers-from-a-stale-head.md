# A paused adapter answers from a stale head

**Found by** the tester `t-eth`, a model: `paused-adapter-answers-from-a-stale-head`.

**How it showed.** After a pause of 30 s, calls that had waited on open connections got a balance that was 29 s old.

**Cause.** Only a timer's task withdrew the head, and calls that woke before it won.

**Fix.** Each look at the head checks when the driver was last seen to move.

**Test.** `a_call_that_wakes_first_after_a_pause_gets_no_head`.
