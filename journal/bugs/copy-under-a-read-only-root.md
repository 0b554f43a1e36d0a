# A moved or upgraded node never starts under a read-only root

**Found by** an independent test of [the sync of a copy](moved-gateways-never-sync.md), which a model ran. That fix caused it.

**How it showed.** The data folder was a volume mounted on a squashfs image. After a move or an upgrade, every start and `vouch` failed with "Invalid argument".

**Cause.** The start also synced the folder above, and squashfs has no sync for folders.

**Fix.** For the folders above and inside, an error that says that the file system takes no sync is passed over. **Cost.** None.

**Tests.** The store's `a_copy_opens_between_folders_that_take_no_sync`, and the case `upgraded-or-moved-node-never-starts-under-a-read-only-root`. Each was seen to fail without the fix.
