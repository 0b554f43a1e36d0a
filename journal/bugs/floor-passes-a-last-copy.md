# The floor passed files that no archive had

**Found by** the tester `vaults`, a model, which tried to break the new archive jobs.

**How it showed.** The only archive lost pieces and then took no writes. The replicas kept those pieces below their floors. Going back to 0.4.0 deleted all three copies.

**Cause.** Since `fbb3b8f4` a floor could pass a refused file, so that it held up no other. 0.4.0 deletes all below the floor at its start.

**Fix.** A floor that rises by pruning passes a file on the disk only if some archive has it. A second, lower floor for 0.4.0 was not built: that release would find the gap above it, skip, and delete all the same.

**Cost.** While the only archive refuses a file that it lacks, nothing later is pruned. Its fault names the file.

**Test.** `the_floor_stays_below_a_piece_that_no_archive_takes` fails without the fix. The case is `going-back-to-0-4-0-deletes-the-last-copy-of-settled-pieces`.
