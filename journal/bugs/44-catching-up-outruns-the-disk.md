# Bug 44: catching up outruns a healthy disk

**Found by** the independent test of storage, which a model ran.

**How it showed.** With `max_unsynced_bytes` at 32 MiB and 200 MB to fetch, a gateway exited three to five times before it was ready.

**Cause.** The limit was fatal whatever the disk did, and nothing that fetches looked at it.

**Fix.** At the limit an append waits for the next sync. That holds up the protocol's turn, and with it every source: a peer is asked for a page only after the last one was
taken in, the ledger's reader goes by the stored checkpoint, and the protocol's queue is bounded. The limit is fatal only if the last write failed, or one write or sync has taken 10 s.

The report suggested pausing the fetches above a part of the limit. That needs the same rule in each source, and does not cover one ledger batch that is larger than the limit.

**A wrong first version.** It took the protocol for a thread of its own. But the thread that brings an input takes the turn, and that is the store's writer when it reports a sync.
An append at the limit would then have waited for itself, and one that failed would have met the lock that the report held. The case passed all the same; reading the pump showed it.
Reports hold no lock, and an append from within a report does not wait, so one turn can pass the limit.

**Cost.** Only at the limit, where the node used to exit: it answers no peer and gives no status until the next segment or sync is done, or for up to 10 s before it stops on a hung disk.
A node whose disk is always slower than the log falls behind and does not exit.

## Test

`records_that_outrun_a_working_disk_wait_for_it` appends four times the limit to a slow disk. It was seen to fail without the fix.
`a_listener_can_append_past_the_limit` was seen to hang on the first version.

The case `gateway-exits-while-catching-up` passes, with and without `--control`.
