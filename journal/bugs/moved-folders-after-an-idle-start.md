# Moved folders lose their votes after an idle start on empty ones

**Found by** an independent test of [the note of a run that only armed](runs-that-leave-no-note.md), which a model ran. That fix caused it.

**How it showed.** Three gateways of eight were moved, and started before their new volumes were mounted. The chain waited. Started again on the moved folders, they gave up their votes, and it went on waiting.

**Cause.** The idle run had armed a slot, and the note of that counted against any copy.

**Fix.** The note also says where the run's record began. It counts only against a copy whose record begins no earlier, and that of an empty folder begins later.
To leave out only a run that began without votes would have missed a second start on the empty folder.

**Cost.** A backup is not exposed by a run on an empty folder that only armed. Every file is then as in this move.

**Tests.** The store's `a_moved_folder_keeps_its_votes_after_runs_that_only_armed_on_an_empty_one`, and the case `moved-folders-lose-their-votes-after-a-start-without-them`. Each was seen to fail without the fix.
