# Emptied disks that have run once bear backups out

**Found by** an independent test of [the fix for empty disks](empty-disks-bear-backups-out.md), which a model ran.

**How it showed.** As in that bug, but the two holders had voted on their empty folders without getting the log, and were started again. The four backups were believed, a final entry was lost, and their gateways were slashed.

**Cause.** A starting gateway said that it had votes if it had any record, even one that begins after the run in question. A voting one in that state did not count.

**Fix.** A starting one also counts only once its log has passed the slots of which it has no record.

**Cost.** A move of most gateways needs `vouch` while one of them has not caught up after a lost disk.

**Tests.** `protocol::a_disk_that_was_emptied_bears_no_copy_out_until_it_has_the_log`, which was seen to fail without the fix, and the case `emptied-disks-that-ran-once-bear-backups-out`.
