# The test of hung appends hangs now and then

**Found by** a run of all tests on a loaded machine. With 80 copies on six cores, `a_replica_whose_disk_hangs_in_an_append_says_so` failed in about one run of 20.

**Cause.** The test hung all three disks at any moment, and expected each replica to say so. One that had just synced an entry, which the other two had not, was sent no more. It had no append to hang in, and said that its next block was overdue.
The test then panicked with the disks still hung, so its runtime never ended.

**Fix.** The test was wrong. It now hangs the disks between two blocks, so each replica's next append hangs. Blocks take 3 s for that, and not 100 ms. Its assertions are the same. A cluster frees its disks when a test panics.

**A second reader,** a model, agreed that the test was wrong, and read that 0.4.0 behaves alike. It can still fail if its thread is about 3 s late at that moment.
