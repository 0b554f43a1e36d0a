# A new follower never started once the archive had a gap

**Found by** the tester `b-history`, a model.

**How it showed.** After the only archive had lost old files, a new follower never got a settled log, though it would have skipped all that was lost.

**Cause.** Before a node skips ahead, it reads the page after its own checkpoint, to see that the ledger continues its log. An empty node so read the first page of all.

**Fix.** A node that has only the genesis reads nothing there, since every log continues that.

**What stays.** A node whose own log ends in the lost part cannot make that check, and waits. It starts on an empty folder.

**Test.** `an_empty_node_skips_ahead_without_reading_the_start_of_the_log`. The case `new-follower-never-starts-once-the-archive-has-a-gap` also needs the replicas' search to pass a lost block.
