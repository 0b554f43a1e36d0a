# Replicas pruned to one folder, which left one copy on one disk

**Found by** a model that reviewed the defaults. The manual said "use two", and nothing held an operator to it.

**How it showed.** With one folder as the archive, three copies of old history became one.

**Fix.** The only function that clears files for deletion first asks whether the archives are redundant. They are if one is a bucket,
or a folder with `redundant = true`, or if they are on two file systems. That goes by the device of the chain's folder
in each, at each round, since links and mounts change. A replica with no others does not skip to such an archive's mark either.
The status, the log and `doctor` say why nothing is pruned.

**Options that lost.** Refusing to start: an upgrade would stop a replica, and a folder is still a useful backup. Refusing a folder
that is named twice: the same. Telling folders apart by their inodes: that was built first, and a model that tested it pointed out that a hurried
operator would just make a second folder beside the first.

**What is left.** Two partitions of one disk count as two, and so may one export that is mounted twice. A bucket is taken to be redundant.

**Tests.** `ledger::nothing_is_pruned_to_one_plain_folder_…`, and the doctor's test of archives.
