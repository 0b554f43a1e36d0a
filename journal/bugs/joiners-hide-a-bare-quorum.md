# While gateways join, the quorum alert is silent

**Found by** an independent test of the operator's tools, which a model ran. A review by reading had suspected half of it.

**How it showed.** With two joiners and six of eight up, `gateways_alive` was two above `quorum`, so the alert did not hold. With five up the gateway still took transactions.

**Cause.** Both counts took in the members of coming sets, and were held against the running set's quorum.

**Fix.** Both count the running set's members. The opposite mistake was in `missing`: a chain that had no slot to run named only the running set's absent members.
It now also names those of coming sets, and gateways that are heard but unfit. **Cost.** None.

**Tests.** `members_of_a_coming_set_do_not_make_up_the_running_sets_quorum` and `a_chain_with_no_slot_that_can_run_misses_the_unfit_and_the_silent_members_of_a_coming_set`, both seen to fail without the fix.

`testing/cases/operating/quorum-alert-silent-while-gateways-join` is right with and without `--control`.
