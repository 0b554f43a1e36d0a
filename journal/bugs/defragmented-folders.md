# A defragmented folder is taken for a copy

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** `xfs_fsr` passed over the disks of running gateways. After a later crash of all, three of eight gave up their votes, and the chain waited.

**Cause.** The defragmenter frees the room that `synced` reserves, as a copy that is written over the file does. The node looked at the reserve only when it opened the file.

**Fix.** The store looks at each sync, once a second when idle, and at its stop. If the reserve has gone, it reserves again and syncs the mark.

**Second fix.** A defragmenter that ran while the gateway was down still cost it its votes. [Replacing the file](../replacing-the-mark.md) has made the reserve and this look needless.
The test is `a_crashed_node_whose_reserve_a_defragmenter_frees_keeps_its_votes`.

**Cost.** One `statx` for each sync. It was not measured.

**Tests.** The store's `a_running_node_whose_reserve_a_defragmenter_frees_keeps_its_votes`, and the case `defragmented-folders-taken-for-copies`.
The test was seen to fail with the fix switched off, and the case came out right.
