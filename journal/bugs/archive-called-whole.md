# An archive that lacked thousands of files was called whole

**Found by** the tester `archive`, a model.

**How it showed.** Of about 16,000 lost objects, 7,554 stayed missing while every replica and `doctor` reported none.

**Cause.** The scrub only listed losses, and the list dropped all beyond 4,096. A restart emptied it. The reported height was the mark, whatever had been read. The scrub also paused during any fault, and `doctor` left its archive and owner lines out when a query failed.

**Fix.** The scrub mends each file as it goes. What it cannot mend is listed or counted, and kept on the disk. `height` is only what the replica has read since its start and the last loss. `doctor` gives a note for an archive that is unchecked or unknown.

**Cost.** After a start, `height` is 0 and `doctor` gives that note until a pass has ended. [The design](../history-jobs.md#what-it-costs) has the added reads.

**Test.** `an_archive_is_not_called_whole_before_it_has_been_read` fails without the fix. `more_losses_than_can_be_listed_…` runs only on the new jobs, and fails when the count is left out. The case is `archive-is-called-whole-while-it-still-lacks-thousands-of-files`.
