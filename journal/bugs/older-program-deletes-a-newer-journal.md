# 0.4.0 deleted a journal that had a record of version 6

**Found by** the tester `t-ops`, a model. No release had it.

**How it showed.** Under version 6 with one gateway down, all crashed and were started on 0.4.0 by mistake. That cut all seven journals, and over 50 saved promises were lost.

**Cause.** Votes that bench a witness have a new layout, and the journal's format had kept its number. A start took a frame that it could not decode for damage, though its checksum was right.

**Fix.** The first such record begins a segment of format 3, which 0.4.0 refuses, and later segments keep that number. Until then the format stays 2, so a node can still go back.
This program refuses a whole frame that it cannot decode, so a later release cannot set the same trap.

**Cost.** One vote in a journal's life waits for a new segment.

**Tests.** `the_format_rises_for_good_with_the_first_record_that_release_0_4_cannot_read` and `a_whole_record_of_an_unknown_kind_is_refused_untouched`. The case is `start-of-0-4-0-under-version-6-deletes-saved-entries`.
