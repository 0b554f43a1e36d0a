# Clocks that are minutes wrong stop saving, or freeze the schedule

**Found by** reading, which a model did, when [ledger time](../ledger-time.md) was built. The stop is fixed, and the frozen schedule is not.

| Run | Result before the fix |
| --- | --- |
| Every gateway restarts 10 s ahead | It saves and settles. |
| Every replica restarts 7 minutes behind, after a stop of seconds | It saves and settles: ledger time goes on from the last block. |
| Every gateway restarts 7 minutes ahead | Nothing settled in 60 s. The status says that it waits for the ledger to publish more of the schedule. |

Each ran once. Replicas that are all wrong while no quorum of gateways reports were not run again.

**Cause.** The ledger publishes five minutes ahead of its own time, which the gateways' clocks cannot move. Gateways whose clocks have passed the schedule's end take no transactions. Nothing is lost.

**Tried on paper, and not built.** The ledger could publish up to the gateways' median clock. But it cannot tell gateways that are ahead from replicas that are behind, and a published epoch cannot be taken back. So a quorum with wrong clocks could freeze the
set for as long as it liked, and the chain would run as far ahead, with one leader keeping the log until the time had caught up. A cap on the distance only moves the stop. So this trades a stop that ends with the fault for harm that outlasts it.

**Fix.** The chain gives way, and not the ledger. Once the gateways' median is over half a lookahead ahead of ledger time, each gateway that has heard the ledger goes by its time. That undoes itself with the fault.
A chain that has followed the clocks already [keeps about its lead](second-clock-step.md). The 30 s for which a jump is held run on meanwhile, so a ledger that follows a true step late costs no second wait.
`clock_slot` in a gateway's status goes by it too. At first it did not, and the case's sender, which takes its expiries from there, was refused.
The bound on forgotten votes still goes by the wall clocks, which the chain may have followed before.

**A regression.** At first the clocks also had to be near the schedule's end, which moves in steps. An independent test, which a model ran, set them 250 s ahead: the chain leapt, fell back, and one slot lasted four minutes.
See `leaders_keep_taking_turns_while_all_clocks_are_four_minutes_ahead` and `testing/cases/clocks/one-slot-lasts-four-minutes-on-clocks-250-s-ahead`.

**Cost.** If it is the ledger that is wrong, the chain's slots lag the true time with it, and an expiry has to come from a node's status, as the clients' do.

**The frozen schedule.** Replicas that all start a day ahead, with no gateway in reach, see just what they see after a true stop of a day, where they must publish an epoch over the gap. They could wait for a quorum of gateways before any such step. That was not built:
no block, and so no order, proof or claim, would then come while the gateways lack a quorum.
`replicas_that_start_a_day_ahead_with_no_gateway_in_reach_do_not_publish_a_day_of_schedule` is expected to fail.

**Test.** `saving_goes_on_while_all_clocks_are_at_or_beyond_the_schedules_end` in the simulator, and `testing/cases/clocks/saving-stops-when-the-gateways-clocks-pass-the-schedule`.
