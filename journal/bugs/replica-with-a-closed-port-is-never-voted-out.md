# A replica with a closed port was never voted out

**Found by** the tester `t-ledger`, a model.

**How it showed.** One replica could call but not be called. A second restarted a minute later, and waited for its answer for good.

**Cause.** Its own pings counted as hearing it. They also undid the binding that an orderly stop asks for.

**Fix.** Only an answer counts for either. It has no cost.

**Test.** `a_replica_that_calls_but_takes_no_calls_holds_up_no_restart`. The case is `settlement-stops-when-a-replica-crashes-beside-one-with-a-closed-port`.
