# Moved replicas were ready on files that were never synced

**Found by** the third independent test of the operator's tools, which a model ran.

**How it showed.** All three folders were copied in turn, and the old ones deleted. A power cut within the kernel's 30 s of write-back left every earlier piece empty on all three.

**Cause.** A start counted the files that it found, from the page cache, and synced none.

**Fix.** The file `home` holds its own inode and time of birth. A start that finds an archive without that syncs the whole file system, before it answers anyone. To sync at every start would make each wait for all other programs' writes, and
to sync file by file would take hours on an old chain.

**Cost.** One such sync after a move or a restore, and at the first start of this release. If it fails the replica warns and goes on, since a full disk must not stop it from serving.

**Test.** `a_copy_is_synced_until_that_has_worked_and_a_replicas_own_folder_never` checks when it syncs, and does not build without the fix. Only the case, `moved-replicas-lose-the-settled-log-in-a-power-cut`, shows the loss.

**A backup that is copied into the old folder.** A reading, which a model did, suspected that this goes unnoticed. A copy that is written over `home` frees the room that is set aside behind it, and the start syncs; the test has that case.
A tool that skips unchanged files leaves `home` alone, and so does a copy of single files. That start does not sync. A power cut within the write-back can then empty the files that were put back, and they have to come from another replica or the backup again.
To notice it, every start would have to sync or to look at every folder of the archive.

**Later**, every start did sync the file system. Beside a large build, three replicas with 15 files each then took over 19 s to restart, and a test's sign-off found no ledger.
So a folder of up to 1,000 files is synced file by file. A larger one still waits for other programs' writes.
