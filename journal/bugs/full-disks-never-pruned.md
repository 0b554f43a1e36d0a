# A ledger whose disks had filled never pruned again

**Found by** the tester `archive`, a model.

**How it showed.** An archive's outage filled all disks. When it was back the replicas copied everything, deleted nothing, and made no block.

**Cause.** A replica had to write its floor before it deleted, and dropped the error. One file that could not be removed also ended all deletions.

**Fix.** The floor rises in memory, the files go, and the floor is written once that works. Each deletion is tried by itself, and files that stay count in `kept_bytes`.

**Cost.** After a crash before that write, the replica fetches the deleted files again or skips them.

**Test.** `a_full_disk_is_pruned` fails without the fix. `one_file_that_cannot_be_deleted_…` covers the second part on the new jobs. The case is `ledger-never-resumes-once-an-archive-outage-has-filled-its-disks`.
