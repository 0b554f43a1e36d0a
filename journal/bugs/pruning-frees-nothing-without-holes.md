# Pruning freed nothing where holes cannot be punched

**Found by** the tester "public", a model (N1.10). Release 0.5.0 had no packs, and worked there.

**How it showed.** A replica said that it kept 1 MiB while its disk of 48 MiB was full, and the ledger stopped.

**Cause.** The punch's error was dropped. A pack goes only with its last file, and the newest pack of a stopped ledger never ends.

**Fix.** The punch returns its error. A start tries one, and if the file system says that it has none, history stays in loose files as in 0.5.0. A pack from an earlier run takes no more files, and goes with its last.
A warning lost, since the disk would still fill. So did rewriting packs, which needs room on a full disk.

**Cost.** On such a file system each file takes an inode, and a start counts all files, as in 0.5.0.

**Tests.** `files::tests::where_no_hole_can_be_punched_…`, and the case `pruning-frees-nothing-where-holes-cannot-be-punched`.
