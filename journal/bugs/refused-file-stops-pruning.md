# One file that the only archive refused stopped all pruning

**Found by** a model, as the cost of keeping the floor below last copies. It is fixed for a new file.

**Cause.** One floor said both what this replica need not hold, and what a new disk may skip. Below it, nobody mended a replica's own copies.

**Fix.** The floor passes the file, and the archive's mark does not. The file is listed as lacking, and each retry fetches the replica's copy again if that has gone.
New disks are told only the last floor that a mark had passed. That one stays in `floor`, which 0.4.0 reads, and the higher one goes to `pruned`.

**Cost.** While the refusal lasts, a new disk fetches all history since that file, and prunes as it goes. The floor stops at 4,096 listed files.

**What is left.** A file that was lost below the mark, and is then refused, still holds the floor. `2e0575b4` let the floor pass that too, and `the_floor_stays_below_a_piece_that_no_archive_takes` failed:
a replica that goes back to 0.4.0 skips to the mark, and deletes unread. A file that is lost everywhere above a stuck mark holds it as well.

**Tests.** `one_file_that_the_only_archive_refuses_holds_up_no_other` was expected to fail before. `files_that_the_only_archive_refuses_outlive_every_copy_and_every_disk` guards the copies.
