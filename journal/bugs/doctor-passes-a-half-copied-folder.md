# `doctor` passed a half-copied folder

**Found by** the tester `runbooks`, a model.

**How it showed.** The copy of a marked folder lacked its newest file. `doctor` advised a start, which gave up the gateway's votes though the original was whole.

**Cause.** Inspection read the mark, and did not compare it with the journal.

**Fix.** It runs the part of recovery that only reads. That also finds short files, gaps, and a folder that the gateway has left for another. Where a start would have to repair something first, `doctor` says that it cannot tell.

**Cost.** On a stopped node, `doctor` reads as much as a start does.

**Tests.** `inspection_foretells_whether_a_copy_with_a_missing_or_short_file_keeps_its_votes` in `crates/store/tests/journal/copies.rs`, and the case of this file's name.
