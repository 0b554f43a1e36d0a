# A replica's disk stays full of pieces beyond its last block

**Found by** a run of the cases on a loaded machine, where `ledger-never-resumes-once-an-archive-outage-has-filled-its-disks` failed although it had [been fixed](full-disks-never-pruned.md).

**How it showed.** Two replicas resumed. The third had pruned all that it could, counted 1.3 MB as kept, and still had a full disk of 30 MB. Its Raft could not write.

**Cause.** This is read from that status and the code; the disk was not kept. The leader sends pieces before their blocks. When the ledger resumes, the gateways' backlog can fill a disk before that replica's Raft has started again.
Pruning goes by the replica's own blocks, so it never reached those pieces. The replica needed room in order to free room.

**Fix.** While a replica does not follow the others, the release job also takes the pieces between its last block and the archives' marks. It reads each back from every archive first, as always.

**Cost.** A replica that has stalled for another reason fetches those pieces again. So does one that resumes while a round is being read back, as a tester saw.

**Test.** `a_disk_that_is_full_of_pieces_beyond_its_last_block_is_freed_once_they_are_archived`.
