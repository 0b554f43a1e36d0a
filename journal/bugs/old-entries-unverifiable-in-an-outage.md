# In a ledger outage, a client could not verify entries that the node still held

**Found by** the second independent test of the clients, as a lead from reading, which a model ran.

**How it showed.** Only in a test of the node's epochs. A node forgets an epoch after some minutes, but keeps gigabytes of the log. `tw_epoch` then asks the ledger, so with that down the client got an error. No answer was wrong.

**Fix.** A node keeps the last 1,024 signed epochs that have left its schedule.

**What stays.** Entries of over 18 hours ago need the ledger. At first the epochs [did not outlast a restart](past-epochs-lost-in-a-restart.md).

**Cost.** Some 10 MB with 64 gateways, by estimate.

**Test.** `settle::epochs_that_have_left_the_schedule_are_still_served_up_to_a_bound`. I saw it fail with none kept.
