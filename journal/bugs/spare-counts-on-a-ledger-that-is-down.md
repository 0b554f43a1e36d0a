# The status offered a gateway to spare that only the ledger made spare

**Found by** the tester `operators`, a model (N4.3).

**How it showed.** With 14 of 20 gateways up and the ledger down, `spare` was 1. One orderly stop ended saving.

**Cause.** The margin went by the quorum alone. Without the ledger a handoff takes a wide quorum.

**Fix.** It goes by the wide quorum while the gateway's last attempt to follow the ledger has failed, or a block is 3 s overdue. The second covers replicas that answer and have no leader.

**Option that lost.** Always going by the wide quorum needs no signal. But it would refuse an upgrade to a chain that has lost a third, and can well do one.

**Test.** `the_chain_goes_on_without_all_that_it_can_spare_whether_or_not_the_ledger_is_up` stops all that the margin allows, each once it says that it is safe to stop.
