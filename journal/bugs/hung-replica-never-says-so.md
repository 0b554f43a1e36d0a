# A replica whose disk hung did not say so

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** A follower's disk was frozen for 30 s. `disk_stalled` stayed 0, the log had no line, and `/readyz` blamed the other replicas' newer blocks.

**Cause.** A hang was inferred from committed entries that were not applied. A replica that hangs in an append learns of no commit.

**Fix.** A write to the Raft journal that has lasted 4 s sets the metric and is logged with its file. It is also the reason that a replica gives if it is not ready. It changes neither readiness nor who leads.

**Test.** `a_replica_whose_disk_hangs_in_an_append_says_so`, and the case `replica-with-a-hung-disk-never-says-so`.
