# Replicas pruned to archives that one disk could take with it

**Found by** argument (J4), and shown by the tester "ledger" of 0.6.0's bug round, a model.

**How it showed.** The archives were two partitions of one disk, or one bucket of a MinIO with one drive. That disk was lost, and no replica served entry 0.

**Cause.** Two guesses: that two device numbers are two disks, and that any bucket is redundant.

**Fix.** Two archives count only if they are known to be apart.

- A local folder is followed through partitions, logical volumes, arrays and NVMe namespaces to its whole disks.
- A folder on NFS or SMB, and a bucket, are known by their server's addresses. Two exports of one server are one place.
- Anything else, such as tmpfs, FUSE or a pool's dataset, is apart from nothing.
- A bucket whose answers name a self-hosted server is one place, like a folder. It can now have `redundant = true`.

**Cost.** Some set-ups prune nothing after the upgrade until they get a second archive or `redundant = true`. `doctor` says so.

**Still open: a single bucket that has an unknown name.** One behind a well-known proxy, such as MinIO behind nginx, or with no name, now counts as self-hosted. S3 has no call that tells how many disks hold an object. A store with
one drive and one with a hundred can give the same bytes, so no rule that reads answers can be safe and also prune to the second. Only the operator's word
can. That fix is to delete `is_storage_service`. It was not made, since every configuration with a single bucket would stop pruning, and the cases that prune
to one unnamed mock must pass unchanged (`nothing-is-archived-in-a-bucket-…`, `archive-never-resumes-with-new-credentials` and others).
The list of servers' names is therefore a partial fix. `archive::a_store_with_an_unknown_name_…` is expected to fail.

**No replica can see** two virtual disks or loop files on one drive, or one server with two addresses. Refusing all pairs would close that too, and stop
the manual's own set-up from pruning.

**Tests.** `site::two_places_are_apart_only_…`, `archive::a_self_hosted_store_…`, `a_store_that_does_not_say_what_it_is_…`, `ledger::nothing_is_pruned_to_one_plain_folder_…`, and both cases `history-is-lost-with-…`.
