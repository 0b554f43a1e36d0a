# Bug 29: a node that skipped ahead announced a rewind though nothing was replaced

**Found by** three independent tests, which models ran: of clients' records, of storage and of the public interface.

**How it showed.** A follower was paused until it had to skip ahead. Its subscribers were told to take back entries that had settled where they
were promised, and got them again.

**Cause.** After a skip the store cannot tell whether its old unfinal tail leads to the new checkpoint, so it counts all of it as taken back. The
subscription passed that on.

**Fix.** A subscription remembers the hashes of the unfinal fragments that it has sent. At a rewind it searches them for the first that the log
lacks, through the ledger if need be, and announces only that. The store is unchanged.

**What stays.** If the ledger fails at that moment, or over 4,096 unfinal fragments were sent, the notice can still go back too far. That repeats
entries and loses none, and [the clients](18-two-histories-joined.md) do not rewind on a notice.

**Cost.** One hash for each fragment sent at the saved level, and up to 200 KiB for each subscription. I did not measure it.

**Test.** `api::a_node_that_skips_ahead_takes_back_only_what_was_replaced`, with none, one and two fragments lost. I saw it fail before the fix.

**Cases.** `testing/cases/reading/rewind-though-nothing-was-replaced` and `testing/cases/reading/rewind-without-loss-after-skip` pass, with and without `--control`.
