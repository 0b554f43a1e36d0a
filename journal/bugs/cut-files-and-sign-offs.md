# Cut files lost a saved entry, brought back a dropped one, and filled a disk

**Found by** the tester `sectors`, a model, in [the fix that keeps what a start cuts off](a-start-deletes-final-entries-behind-damage.md).

## A sign-off lost an entry that seven disks held

**How it showed.** All gateways were killed, each with a bad bit, and the user's stayed down. 0.4.0 loses the entry too.

**Cause.** The last saved fragment seldom has a certificate on its witnesses' disks. They bring it to the board on their own receipts, and those were not salvaged.

**Fix.** They are now. A receipt goes back into the journal once its fragment connects, and to the board even before. Each offer begins with the end of the files, so a sign-off hears of that however long the gap takes.
A gateway does not halt for a sign-off before its first offer.

Of an ended segment only the receipts count that the next one's first frame repeats. A torn write at its end can hold one that never left, and that a later seal denies. Signing that would cost the gateway its stake.

**Tests.** `a_receipt_behind_the_damage_is_salvaged_also_from_an_earlier_run` and `a_sign_off_hears_of_a_receipt_that_a_start_has_cut_off_also_before_the_gap_is_filled`.
The case is `sign-off-drops-a-saved-entry-that-is-whole-in-seven-cut-files`.

## A dropped entry came back

**How it showed.** A damaged follower that had missed a sign-off gave the dropped entry as final, while ready, and then stopped with status 3.

**Cause.** The files were offered before the ledger was heard, and counted as news from the relay. The board could not have stopped them, since it shows no sign-off that the ledger's log has passed.

**Fix.** Nothing is offered until the board has been read, and then only what lies above the ledger's log and no sign-off drops.

**Failed attempt.** `a6847dc9` let a gateway whose log stood still do without the board. The tester `b-core`, a model, brought the bug back with a network that came up 4 s late.
The exception gained nothing: a takeover hears enough witnesses with a record to do without the files, and a sign-off needs the ledger anyway.

**Cost.** While the ledger is down, entries that are only in such files cannot be read.

**Test.** `nothing_is_salvaged_that_the_ledger_has_passed_over`. The cases are `cut-file-brings-back-what-a-sign-off-dropped` and `cut-file-brings-a-dropped-entry-back-to-a-gateway`.

## The files filled the disk

**How it showed.** With the ledger down, one bad bit took a disk from 60% to full, and its gateway stayed unready.

**Cause.** The journal wrote everything a second time, and only settlement deleted the files.

**Fix.** Their blocks are freed as soon as the journal has synced a checkpoint above them. Deleting whole files alone would need room for a further segment. What could not be read stays until settlement.

That alone (`a6847dc9`) still filled a disk at 90%, as `b-core` showed, since the journal tried to sync its whole backlog at once. After a failed write it now syncs one checkpoint at a time.

**Cost.** A checkpoint behind over 1 MiB of unsynced records is padded to a block. The disk needs room for the entries between two checkpoints.

**Tests.** `what_was_cut_off_gives_back_its_room_as_the_journal_syncs_it_again` and `a_disk_with_room_for_a_part_of_the_backlog_syncs_the_checkpoints_in_that_part`.
The cases are `cut-file-fills-a-disk-that-had-room` and `cut-file-still-fills-a-fuller-disk`.
