# Bug 48: restarts before the genesis time stop saving

**Found by** the independent test of the operator's tools, its find 4, which a model ran.

**How it showed.** On a chain whose start time was an hour ahead, saving stopped after 10 to 15 restarts, with all gateways up and no reason given. It resumed at the start time.

**Cause.** Each restart uses up a slot, a slot may start at most 16 early, and before the genesis time the slot that is due stays 0.

**Fix.** Until then the chain's lead over the clock counts as a head start, as after wrong clocks, so the 16 count from the running slot. From the genesis time on the leader keeps the log until the clock has caught up.
The report suggested taking nothing before that time, but the manual promises saving.

**What is left.** The ledger publishes nothing before the genesis time, so the first schedule's 182 slots are all there is. That is about a hundred restarts. `waiting_for` then names the ledger's schedule.

**Cost.** The first leader after the genesis time keeps the log for 2 s for each slot used up.

**Test.** `restarts_before_the_genesis_time_do_not_stop_saving` in the simulator. It was seen to fail without the fix.

`cases/restarts-before-the-start-time-stop-saving` saves after each of 24 restarts, with or without `--control`.
