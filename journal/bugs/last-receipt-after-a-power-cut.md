# After a power cut, the notice of the last receipt waited for a sync

**Found by** the model that fixed [the notice's other waits](a-notice-waits-for-syncs-and-epochs.md).

**How it showed.** In a test of the store: on a disk whose syncs fail, a folder did not show the receipt of its last sync. A sign-off would drop that entry if no other holder was left.

**Cause.** A receipt beyond the address in `synced` has two histories. After a kill it may be only in the drive's cache, and signing it could cost the stake. After a power cut it is on the disk, and may have left. The files looked the same.

**Fix.** Before each write to the journal, `synced` gets an upper bound, in the page cache. A kill leaves that bound. So a frame beyond it proves that the cache was lost, and that all which can be read is durable.
The bound lies in the 32 bytes that hold a ticket only during a move, which release 0.6.0 ignores.

| Other option, each argued | Why not |
| --- | --- |
| The kernel's boot id | It stays the same when a volume is cut off and mounted again. |
| Frames that say more was synced than `synced` does | It misses a file that is behind by just the last sync, as it is right after each replacement. |
| Sign the receipt anyway | A later power cut could make the gateway deny it. |

**Cost.** One write of 74 bytes to the page cache before each write to the journal.

**Left.** The sync is still needed if the kernel happened to write `synced` out during the very last sync, if the power cut garbled that file, or if 0.6.0 wrote it.

**Tests.** The store's `a_folder_shows_the_receipt_of_the_last_sync_before_a_power_cut_though_every_sync_fails`. The test of a receipt that may be unsynced played a kill with the files of a power cut. It now kills the writer between a write and its sync.
No case on real processes shows this.
