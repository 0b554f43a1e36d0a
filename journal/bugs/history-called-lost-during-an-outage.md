# History was called lost during an outage, and nodes then deleted their tails

**Found by** a model that tried faults from public reports, and by two that read the code.

**How it showed.** A proxy in front of the only bucket answered 404 for 15 s. All replicas logged lost files, and a reader was told
that they were lost from every archive. Two read errors in a row did the same. On that word a node that was far behind skipped ahead,
and deleted the end of its log unseen.

**Causes.** Four, on the way from the archive to the node:

1. Any 404 counted as "no such object", and so did any 200 whose body was not a signed frame, such as a maintenance page.
2. An unreadable file counted as surely lost. One flag served both the jobs, which must get past a bad sector, and the readers.
3. The signal was the end of an English sentence.
4. Even after a true loss, nothing made it right to delete the tail. A full disk deleted it uncompared too.

**Fix.**

- A bucket lacks an object only if it says `NoSuchKey`. A damaged object counts only if it comes twice, and after each time the
  archive gives that word for an unused name.
- A miss is unknown, unreadable or lost. Jobs pass the last two, and readers hear only of the last.
- The client has `Error::Lost`. On the wire it is a body of one byte beside `Unavailable`. A new kind of response would have left nodes
  of 0.5.0 waiting for good, since they cannot decode it. They ignore the body, and still find their words in the reason.
- A new node does not believe those words from a replica of 0.5.0, so beside only such replicas it waits.
- Before a skip, the node copies what it could not compare to `uncompared/`. On a full disk it looks its unfinal fragments up in the
  ledger, so that it needs room only for those that have not settled.
- A block that is accepted without the one after the node's last gets a warning.

**Options that lost.** Calling a file lost once it has failed for some minutes: a long outage passes any such time. Never skipping:
the node would be behind for good. Keeping the whole journal: it needs gigabytes, and its settled part is pruned in any case.

**What is left.** No command compares `uncompared/` with history that has been restored since.

**Tests.** `archive::only_the_buckets_own_word_…`, `ledger::a_reader_is_told_that_a_missing_…`, `settle::a_node_keeps_the_tail_…`,
`settle::a_node_on_a_full_disk_…`, and the case `archive-is-called-lost-while-its-proxy-answers-404`.

## What a tester found in the fix

A link in place of one of an archive's own folders, to a volume that was away, made its files look missing, since the marker lies above the link. A file now counts as missing only if every link on its path leads somewhere.
`archive::nothing_is_missing_behind_a_link_…` failed before. A volume that is mounted below the marker, and is away, still looks like an empty folder, so an archive must be one volume.
