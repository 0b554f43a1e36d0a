# Replicas pruned to one folder, which left one copy on one disk

**Found by** a model that reviewed the defaults. The manual said "use two", and nothing held an operator to it.

**How it showed.** With one folder as the archive, three copies of old history became one.

**Fix.** The only function that clears files for deletion first asks whether the archives are redundant. They are if one is a bucket,
or a folder with `redundant = true`, or if they are two folders. Folders are told apart by the device and inode of the chain's folder
in them, at each round, since links and mounts change. A replica with no others does not skip to such an archive's mark either.
The status, the log and `doctor` say why nothing is pruned.

**Options that lost.** Refusing to start: an upgrade would stop a replica, and a folder is still a useful backup. Refusing a folder
that is named twice: the same. Telling disks apart by device: one device can be a mirrored volume, and two can be one disk's partitions.

**What is left.** Two folders on one disk count as two, and so may one export that is mounted twice. A bucket is taken to be redundant.

**Tests.** `ledger::nothing_is_pruned_to_one_plain_folder_…`, and the doctor's test of archives.
