# A disk that was stuck for long dropped statements that are made only once

**Found by** the tester `core`, a model, as a lead from reading.

**Cause.** Beyond 4,096 statements that wait for a sync, the second oldest was dropped, whatever it was. A gateway that lost its wish stayed silent about it until it wished for a later slot.
One that lost the start of its record never had the ledger note its folder.

**Fix.** Only statements that are repeated are dropped. Each of the others has a record, and the journal bounds those.

**Test.** `a_disk_that_is_stuck_for_long_drops_no_statement_that_is_made_only_once`. It was not shown on processes.
