# Archiving stopped for good at a lost file

**Found by** the tester `archive`, a model.

**How it showed.** The only archive was restored from a slightly older backup, as the manual says. Nothing was archived or pruned again.

**Cause.** The copier tried the first lost file for ever, and pruning waited for it. In the same way, a replica that had missed a file which was then lost never became ready.

**Fix.** The mark passes a file that is nowhere, and the file stays reported. Pruning goes on while the copier works through old blocks. A replica that needs such a file raises its floor past it.

**Cost.** That replica also gives up its older files, after reading them back, even if it is under `keep_bytes`.

**Test.** `archiving_goes_on_past_a_gap_…` and `a_replica_that_has_missed_a_file_which_is_lost_for_good_becomes_ready` fail without the fix. `a_folder_with_a_mark_and_nothing_else_…` had asserted the stop, and now asserts that the gap is reported. The case is `archiving-never-resumes-after-the-only-archive-is-restored`.
