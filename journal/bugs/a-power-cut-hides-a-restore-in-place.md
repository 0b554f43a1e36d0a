# A power cut hid a backup that was written into the existing files

**Found by** a tester, a model, that tried to break [the first fix](a-backup-written-in-place-passes-for-the-folder.md).

**How it showed.** Eight gateways were backed up, made an entry final, lost power, and were restored in place. They denied their votes, and another entry settled at that index.

**Cause.** The only sign of such a restore was a note beside the key, which was never synced. It was no sign either if it was restored too, or could not be written.

**Fix.** The node replaces `synced` by a new file before it reports a sync that a backup could lack. That needs no note. [The design](../replacing-the-mark.md) has the options, the cost and what is left.

**Tests.** The case `backups-restored-in-place-after-a-power-cut-lose-a-final-entry`, and `backups-of-a-moment-restored-in-place-with-their-notes-lose-a-final-entry`.
In the store, `a_backup_that_is_written_into_the_existing_files_…` and the tests after it.
