# A damaged pack lowered a replica's height, and an error passed for absence

**Found by** the design review, a model, by reading (leads 2 and 3, and the second half of J5).

**How it showed.** Three replicas had an older journal, and the ends of their packs of blocks were overwritten. They went on, and signed those heights again. A loose file had been known by its name.
A pack that could not be opened, or a head that could not be read, gave "no such file". A reader could then be told that history was lost while a replica had its last copy, a removal counted as done, and the head stayed unseen until a restart.

**Cause.** The height came from the heads that a scan could read, and a read's result had no room for an error.

**Fix.** A replica notes its height in the file `height`, in the background, and a pack's name counts for its first block. A read says whether a file is absent, damaged or hidden by an error. With such an error on its own disk or a peer's, a replica calls nothing lost. A scan that met an error is made again when a file is missed, for at most a tenth of the time.
Guessing the height from the bytes after the last sound head lost: those may be an older block that was being mended, and too high a guess stops the ledger.

**Cost.** One small file is replaced for each block, at most four times a second. The note can lack the last quarter second.

**Tests.** `founding::a_pack_that_has_lost_its_last_blocks_…`, `files::tests::an_error_is_not_taken_for_absence_…` and `recovery::what_the_archive_has_lost_is_not_called_lost_while_…`.

## J5: ready beside a silently damaged pack

The tester "ledger" showed it as a loss. Two replicas had one bad bit each in the same piece. Both were ready, `doctor` found nothing, and the operator discarded the third disk.
A start reads only heads. Readiness cannot close that: reading every byte takes minutes to days, and a sector can rot just after it was read.
So a replica now tells how far its first scrub has come, and `doctor` says to discard no other disk until it is through. The manual also says to keep an old disk until its replacement is ready, which has then fetched and checked every file.
Two bad copies of one file and a third that is destroyed unasked are still a loss. The test is `files::a_replica_says_that_it_has_files_to_read_back_…`, and the case `replica-is-ready-with-a-rotten-piece-and-its-last-copy-is-discarded`.

Making readiness wait for the scrub was weighed again, and not built. At the scrub's 32 MiB/s, each restart would be unready for 8.5 minutes with an archive. With none, which is the default, that is 7 hours for each day
of history at 10 MB/s, so a rolling upgrade of a month-old ledger would take four weeks. That is the bug of `replica-reads-every-old-file-before-it-is-ready` again. And a replica that has run for days is as likely to have rotted as
one that has just started, so "ready" would still not make it safe to discard a disk. `files::a_ready_replica_has_read_its_files_back` is expected to fail.

## J44: a second block 84 during a move into packs

It did not repeat, in the tester's 26,040 reads of blocks through two migrations or in a test. `a_block_that_is_damaged_during_its_move_into_a_pack_never_becomes_another` cuts a loose block to each length up to 40 bytes, the trial's `TWLG` included, with and without zeros after it, before and during the move. The product read either the true block or none.
It takes no frame under 16 bytes, and its checksum covers the version and the length, so that of an empty frame is not zero. The trial's own reader had neither guard. That run's folders are gone, so its cause stays an inference.
