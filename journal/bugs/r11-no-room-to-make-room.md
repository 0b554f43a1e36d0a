# R11: a disk full of backlog never prunes, and a start needs room

**Found by** reading, which a model did. All three parts were then shown in the store's tests, and none on real processes.

**How it showed.** A store whose disk had filled with unsettled data pruned nothing when that data settled. A start failed under a quota after a power cut, and on any full disk if it had to cut the journal or `synced` was missing.

**Cause.** Pruning took "settled" from the newest index, and the block that says so could not be written. Recovery replaced `synced` by way of a new file, and bore ENOSPC in one of three places and EDQUOT in none.

**Fix.** A stalled store prunes by the blocks that it has in memory. They are signed, so a crash cannot make them untrue. It keeps the last block's tip, so that the block can be recorded again, and the last 33 slots as of the newest index.

Where there is no room to write that records were lost, recovery deletes `synced`, whose absence means the same. The writer creates it at its first sync.

**Cost.** One more sync of the folder at each start. After a crash on a full disk, a node's settled length can be below its first held entry until it reads the next block.

## Tests

Each was seen to fail without the fix.

- `a_disk_full_of_backlog_is_pruned_once_that_settles`
- `a_start_needs_no_room_whatever_it_has_to_mend`
