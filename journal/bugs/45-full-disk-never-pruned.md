# Bug 45: a full disk is never pruned once the node skips ahead

**Found by** the independent test of storage, which a model ran.

**How it showed.** The operator lowered `retain_bytes` and restarted, as the manual says. If the node was by then far enough behind to skip, nothing was pruned, start after start.

**Cause.** Pruning went only by what was on disk, so that a crash could not take its reasons back. After a skip it waited for the new origin to be synced, which needs room.

**Fix.** A skip notes the oldest segment that the old log needs in order to be recovered: that of the last 33 slots as of its newest index. All before it is settled, since the skip's
checkpoint is. While the disk is stalled and the origin is not on it, those segments go, whatever `retain_bytes` says. A crash then finds the old log with its votes and its last slots.
A stalled store also deletes `spare`, which kept one pruned segment's room from the segment being written.

Pruning at open, as the report suggested, would help only after a restart with a lower setting.

**Left.** A disk that holds nothing but those 33 slots frees nothing. Dropping them would cost a gateway its votes at the next crash.

**Cost.** None while the disk works.

## Test

`a_full_disk_is_pruned_though_the_skip_cannot_be_written` skips twice on a full disk, waits for the segments to go, and recovers from what is left. It was seen to fail without the fix.

The case `full-disk-never-pruned-after-skip` passes, with and without `--control`.
