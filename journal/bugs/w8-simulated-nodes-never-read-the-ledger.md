# W8: simulated nodes never read the settled log from the ledger

**Found by** a review of the checks that had been narrowed, which a model did.

**How it showed.** A run that lost every disk reported a lost log, though the ledger had it. So two tests ignored four kinds of violation, and the `losses` plans leave three disks.

**Cause.** The simulator's ledger took batches and gave none back.

**Fix.** Once no disk has the settled log, each node that reaches the ledger gets it, by the input that real nodes use. Real nodes turn to the ledger far sooner.
Doing so here would hide faults in fetching from peers, and change the course of every seed.

**Tests.** `a_whole_set_on_backups_waits_for_its_operators` and `no_sign_off_makes_gateways_contradict_the_votes_that_they_have_forgotten` allow no violation, and the first demands that the ledger was read.

**What is left.** The `losses` plans are unchanged. In a trial of 24 runs, sets of 8 to 11 lost all their disks, or all but one or two, and 23 had no violation.
The other lost all nine and reported only "another final log". A checkpoint that has not been posted is gone with the last disk, and the oracle has no excuse for that. A second model repeated it in 4 of 24 such runs. In each, the final logs parted at the opening after the sign-off, and the ledger took that as the next fragment of its own log.
So only final fragments that had not been posted were lost, as the manual says.
