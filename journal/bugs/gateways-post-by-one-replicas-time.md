# A gateway posted by whichever replica's time came last

**Found by** the tester "ledger", a model, as a lead.

**How it showed.** After a far replica's machine was suspended for 15 s, postings were refused as out of turn.

**Cause.** Each answer to a clock report replaced the gateway's reading, and the farthest replica's comes last.

**Fix.** A node keeps each replica's reading, and goes by their median.

**Tests.** `time::tests::one_replica_whose_time_is_behind_…`. It was not run on real processes.
