# A slow first archive hid a sound second one

**Found by** the tester `archive`, a model.

**How it showed.** While a bucket took 5 s for each answer, no reader got an old entry, though a folder had them all.

**Cause.** A replica asked its archives in turn, and waited longer for the first than its caller did.

**Fix.** It asks the one that was quickest last time, and after 50 ms the next as well.

**Cost.** A read that takes over 50 ms is begun twice.

**Test.** `a_reader_is_served_from_one_archive_while_the_other_hangs` fails without the fix. The case is `old-entries-are-unreadable-beside-a-slow-first-archive`.
