# Lost pieces are no longer reported once their blocks are back

**Found by** CI on `143f1028`, where `a_folder_with_a_mark_and_nothing_else_does_not_pass_for_the_archive` hung. Sixteen at a time, it hung in about one run of 25.

**How it showed.** An archive lacked three pieces, and the status said `lacking_files: 0`. It did not call the archive whole.

**Cause.** Only a block's file names its pieces, so a lost block is listed in their place. When the block came back, it left the list, and finding its pieces was left to the scrub, whose pass can take months.
In the test the restarted replica replayed its log and so wrote the blocks again. It failed when the copier had looked for them first.

**Wrong guesses.** That the test's listing of pieces had failed and passed for an empty one, and that an unreadable mark had counted. A listing of the archive in a failed run showed the replayed blocks.

**Fix.** A block stays listed until the mender has looked for its other files, and has listed those that are lacking.

**Test.** `lost_pieces_are_reported_as_soon_as_the_lost_blocks_that_name_them_are_back` fails without it, in virtual time. The test that hung is unchanged, and passed 300 runs of 300.
