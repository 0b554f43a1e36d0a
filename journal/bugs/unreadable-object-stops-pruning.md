# One unreadable object stopped all pruning

**Found by** the tester `archive`, a model.

**How it showed.** A piece or a mark in one of two archives gave a read error. It was never written again, and no replica pruned.

**Cause.** Every read error counted as an outage of the archive, while the scrub counted an outage's errors as losses.

**Fix.** An object that fails twice while the archive answers is written again like a missing one. If that fails too, this file stays on the disks and the others leave. The first fix asked the marks whether the archive answers, which failed when all of them were unreadable.

**Cost.** Up to three more calls after a failed read.

**Test.** `an_unreadable_piece_or_mark_is_written_again` fails without the fix, and `an_archive_whose_marks_are_all_unreadable_gets_new_ones` when a mark is asked. The case is `unreadable-object-in-one-archive-stops-all-pruning`.
