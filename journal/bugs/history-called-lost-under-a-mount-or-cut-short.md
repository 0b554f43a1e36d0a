# History was called lost while a volume beneath the marker was away, or a bucket cut its answers

**Found by** a model in the second reading of the ledger (J8).

**How it showed.** Readers were told of a loss during an outage, and a node that was far behind skipped ahead.

**Causes.** A mount point without its volume looks like a folder that has lost its files. And half an object, under a length that matches, counted as damage.

**Fix.**

- Any call that passes a mount point beneath the marker leaves a note beside it, `NAME.mounted`. If that folder is later empty and no mount point, reads and
  writes there fail as in an outage. The note lies in the archive, so it serves all replicas and outlives their restarts.
- Since known issue K69: an empty folder where only folders belong, such as the chain's or `pieces`, counts as a mount point even with no note. A loss of objects empties only the lowest folders, so that is still refilled.
  An operator who has emptied a higher one must remove it, and the error says so.
- An object from a bucket that ends before its own frame says is unreadable, and not lost. Replicas still replace it if they have a copy.

**Cost.** Nodes wait for an object that is truly cut short in a bucket, with no other copy, until the operator deletes it. The error says so.

**Options that lost.** Refusing mounts beneath the marker: it stops archives that work, and says nothing once the volume is away. Calling every empty folder
an outage: an archive that was emptied would never be refilled.

**What is left.** A volume on one of the lowest folders that no replica has seen mounted, and any whose mount point has stray files. A bucket that alters bytes at full length, twice,
cannot be told from rot. No command compares `uncompared/` with history that has been restored.

**Tests.** `archive::nothing_is_missing_or_written_where_a_volume_…`, `…_at_a_mount_point_that_was_never_seen_in_use`, `ledger::a_piece_that_comes_cut_short_…`.
