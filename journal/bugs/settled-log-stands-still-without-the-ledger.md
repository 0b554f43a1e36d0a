# A node without the ledger stayed ready on an old settled log

**Found by** the testers "clients" and "record", both models (N4.2).

**How it showed.** A gateway that could not reach the replicas settled nothing while the others did, and stayed ready. So did a follower that restarted in that state.

**Cause.** A gateway took blocks only from replicas. A follower took bulletins only after a block that it had dealt with in this run, and after a restart that had to come from the ledger.

**Fix.** Every opening carries the latest signed block. While a node fails to follow the ledger, it settles by the openings in its final log, if the block's tip is in that log too. So its settled log is current whenever its final log is.
A follower also takes the bulletin that follows the block on its disk, and so gets epochs and slashings again.
Turning unready lost: the node can do its job, and users would have to move.

Any node now also warns in its log once settlement is a minute and a block behind its final log. The tester "stress" had seen half a log unsettled with only a metric to show it.

**Cost.** It begins after the first failed call, which takes 10 s. Where blocks come faster than slots, some are in no opening, and the evidence for their entries still needs the ledger.

**Tests.** `bulletins::nodes_without_the_ledger_settle_by_…` and `bulletins::a_follower_that_restarts_without_the_ledger_…`. The cases `gateway-without-the-ledger-stays-ready-on-an-old-settled-log` and `restarted-follower-without-the-ledger-never-settles-again`.
