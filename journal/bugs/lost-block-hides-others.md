# One lost block file hid the entries of other blocks

**Found by** the tester `vaults`, a model, which tried to break the new archive jobs.

**How it showed.** With the file of block 32 lost, no entry of blocks 36 to 60 could be read.

**Cause.** The binary searches for a block and for an epoch ended at the first file that they could not read.

**Fix.** They go round lost files. A block just after a gap is given only if its first fragment shows that the wanted one is no earlier, or follows the block before the gap directly. So no lost entry is passed over in silence.

**Cost.** A read of a lost entry makes up to 64 look-ups before it fails. A whole block amid very many lost ones can still be missed.

**Test.** `lost_blocks_hide_no_entry_of_another_and_are_not_passed_over` fails without the fix. Epochs have only the test of the shared search. The case is `one-lost-block-file-makes-other-blocks-entries-unreadable`.
