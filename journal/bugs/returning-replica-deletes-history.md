# A returning replica deleted history that no archive had

**Found by** the tester `ledger`, a model.

**How it showed.** A replica that had been down for 300 blocks deleted its files unread. Where the archive had lost them, settled entries were gone. With a second archive down, it deleted files that this one had never had.

**Cause.** It took the highest mark of any archive for its floor, and raising the floor deleted all below it. A damaged `floor` file led to the same skip.

**Fix.** A floor deletes nothing. One function does, and only files that it has just read from every archive, after sending them where they were missing. A skip goes no further than every archive has been given. See [the design](../history-jobs.md).

**Cost.** A returning replica reads its old files back before its disk is free of them. A new disk fetches more while an archive is behind.

**Test.** `a_replica_that_skips_ahead_gives_the_archive_its_last_copies` fails without the fix, and `a_new_disk_skips_nothing_that_one_archive_has_never_had` when a skip goes by one archive's mark. The second passed at first: on so young a chain Raft replayed block 1, and nothing was skipped. The case is `returning-replica-deletes-history-that-no-archive-has`.
