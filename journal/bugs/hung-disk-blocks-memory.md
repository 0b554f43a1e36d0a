# On a hung disk, reads of old entries blocked the reads that memory could serve

**Found by** an independent test of the store's fixes, which a model ran.

**How it showed.** A few calls for old entries hung on the disk. After that the node answered no read at all, and its subscribers heard nothing.

**Cause.** All reads shared a few places, a quarter of the cores, and one that hangs keeps its place for ever.

**Fix.** Each read first runs on a log that fails rather than touch the disk. Only one that has missed runs again, in a queue of its own with a turn of its own for each client.
It also takes one of the common places, so that reads still use a quarter of the cores, but gives that up after 250 ms. Giving up places without the second queue would only have piled up threads.

The lock under which a block's tree is built was a second way to wait for the disk, so a read from memory waits only 20 ms for it.

**Cost.** A read of old data starts twice. When the disk begins to hang, other reads can wait 250 ms once. A search by id needs the indexes unless it hits a recent entry, so it still waits for the disk.

**Test.** `api::what_memory_holds_is_served_while_reads_of_old_entries_hang_on_the_disk`. I saw it fail with one queue.

**Case.** `testing/cases/disks/hung-disk-blocks-reads-from-memory` passes, with and without `--control`.
