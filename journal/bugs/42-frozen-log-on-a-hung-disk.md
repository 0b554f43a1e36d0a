# Bug 42: on a hung disk a node drops records, and is ready over a frozen log

**Found by** the independent test of storage, which a model ran.

**How it showed.** With syncs that never return, a gateway and a follower passed `max_unsynced_bytes` and did not stop. Both answered `/readyz` with 200, served a log
that had stopped growing, had `disk_stalled` at 0, and logged nothing about the journal.

**Cause.** An append past the limit marked the store as failed and dropped all later records. Only the writer's thread reported that, and it was the one that hung.
It was also the only one that could say "stalled", and it did so only for a call that had returned.

**Fix.** The store's health is state, and whichever thread changes it reports it. A third thread, which does no I/O, times each write and sync, and reports a stall
after 2 s with the file's name. It counts its own looks and does not read the clock, so a paused process does not blame its disk.

The same kind of mistake was in two more places. A failure before the listener was set, which a gateway does only after it has replayed its last slots, was never
heard. And no error of the disk named its file. `OsDisk` adds the name, for ledger replicas too.

**Cost.** One thread that wakes four times a second, and one lock for each write and sync. Not measured.

## Tests

In `crates/store/tests/journal/faults.rs`. Each was seen to fail without its part of the fix.

- `a_hung_disk_is_reported_by_name_and_is_fatal_past_the_limit`
- `a_listener_hears_what_happened_before_it_was_set`
- `a_disks_errors_name_the_file`

The case `log-frozen-but-ready-on-hung-disk` passes, with and without `--control`.
