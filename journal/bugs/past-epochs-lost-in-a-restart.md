# After a restart, a client could not verify held entries in a ledger outage

**Found by** an independent test of the clients, which a model ran.

**How it showed.** A gateway was restarted, and later the ledger was down. `lookup`, `outcome` and `log` failed for a payment that it held, if that was over about eight minutes older than the restart. No answer was wrong.

**Cause.** [The past epochs](old-entries-unverifiable-in-an-outage.md) were in memory only.

**Fix.** They are also in 16 files of about 64 each. One file would be some 10 MB to sync every minute, on the disk of the witnesses' journal. To fetch them after a start fails if the ledger is down then.

**Cost.** One or two more files are written in the background for each epoch, of up to about 600 KB with 64 gateways, by estimate. A start reads them all. A node has only the epochs that it has seen under this release.

**Tests.** `the_last_18_hours_of_the_schedule_are_served_also_after_a_restart`, whose check of a restart was expected to fail before, and `a_damaged_file_costs_only_its_own_epochs_and_a_deleted_schedule_all`.
The case is `held-entries-unreadable-in-a-ledger-outage-after-a-restart`.
