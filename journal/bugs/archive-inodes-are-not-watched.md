# Nothing watched the inodes of an archive's folder

**Found by** a model, as what [packs](../packs.md) left: a replica's own disk has few large files, but an archive still gets about 100,000 a day.

**Fix.** Each call to a folder notes its file system's free inodes. The metric `ledger_archives_free_inodes` gives the fewest, and an alert warns three days ahead.
A scrape does not look itself, since a folder can hang.

**Cost.** One `statvfs` for each call to a folder. It was not measured.

**Left.** The archive takes as many inodes as before, and `doctor` speaks only once writes fail.

**Tests.** The case `folder-archive-runs-out-of-inodes-with-no-warning`, which failed before, and `a_folder_tells_its_free_inodes_once_it_has_been_used`.
