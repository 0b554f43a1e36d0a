# A starting replica blamed one that had answered

**Found by** a reading of the code, which a model did. It was not shown on real processes.

**How it showed.** A replica waited for another at its start, and then for its own disk. `waiting_for` went on saying that the other had not answered.

**Cause.** The text changed only with a failure, or once Raft ran.

**Fix.** When the others have answered, it says that it is writing its journal.

**Test.** `a_start_that_waits_for_its_own_disk_does_not_blame_a_replica_that_has_answered`.
