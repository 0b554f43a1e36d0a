# The base ledger's service

The figures come from `crates/ledger/examples/measure.rs`: three replicas and their client in one process, on one virtual
disk, with 200-byte transactions, built with the workspace's optimised dev profile. The machine has 32 cores and was busy
with other work throughout (load average 45 to 205), so small differences mean nothing.

| | result | worst run |
| --- | --- | --- |
| first boot until ready | 0.75 s | 0.85 s |
| a block's due time until one client has it verified | 9 ms | 10 ms |
| the same for 2,000 clients | 44 ms | 74 ms |
| posting a backlog in 16 MB batches | 225 MB/s | 193 MB/s |
| CPU for that, all three replicas and the poster | 13.3 s a GB | 13.5 |
| reading and verifying the log | 316 MB/s | 307 MB/s |
| healing an empty disk | 436 MB/s | 246 MB/s |
| a leader stops or falls silent, until an answer | 1.7 s | 2.6 s |
| restart of one replica | 0.09 s | 0.13 s |

## A voter that forgets

openraft's FAQ says that a wiped voter must not come back under its id: it and a replica that lags can elect a leader
that lacks a committed entry. A disk that was rolled back is worse, because nothing on it looks wrong.

| option | verdict |
| --- | --- |
| a new Raft id for each start, with a membership change | Needs a working majority without the newcomer, so it cannot handle a power cut of all, and it still has to notice an old disk. |
| always hear every other replica before voting (chosen in the end) | Safe against any old disk. But with three replicas, one dead and another restarted would stop the ledger, which plain Raft survives. |
| trust a disk unless there is evidence against it (chosen at first) | Leaves one gap: an old disk whose every witness is out of reach. |

The evidence was a count of synced journal frames, which replicas gossiped and stored, and a replica waited 2 s for everyone even when its
disk looked fine. The independent check pointed out that one old disk could then undo a settled block, which promise 2 forbids.
`an_old_disk_that_nobody_in_reach_can_expose_undoes_no_block` showed it.

No rule has both properties. A and B settle a block while C is cut off, B falls silent, and A restarts on an old disk. To A and C that looks exactly
like a run in which B died earlier and A merely crashed. So a start now waits for everyone, and the counts and the timer are gone. These would have
kept some of the liveness, and were not built:

| option | verdict |
| --- | --- |
| a note of the last write in the kernel's memory | Fooled when a replica moves to another machine and back. |
| a last word left with a peer at a clean stop | Sound if every start must ask that peer, but no help after a crash. |
| two replicas agree to shut a silent third out | Sound, but a partition that moves from one replica to another then stops the ledger. [Built later](voting-a-replica-out.md). |
| of five, hear only three | A candidate out of reach may still hold the forgotten vote. Needs start counters in every Raft message. |

At first, the highest log end that a replica heard of became a floor on the candidates that it supported (up to 72cd3ce).
Refusing all votes until it has caught up would be simpler, and deadlocks when all restart at once. But a floor can be an
uncommitted entry that one other replica holds. If that one died before sending it, the other two elected nobody, for good.

| option | verdict |
| --- | --- |
| drop a floor once its holder has been silent for 2 s | Trusts a disk that went back by less than the 250 ms between counts, which the floor covered. |
| a floor only for a replica known to have forgotten | The same gap, and that replica can still be stuck. |
| copy the highest log before taking part (chosen) | Nothing is promised that the replica does not hold, and the checks on votes go. It costs one transfer of a snapshot and up to a few hundred entries at each start, and a message that 0.1.0 lacks. |

Copying from a replica that does not lead is safe for the reason that elections are: a log with a higher last id has every
committed entry of a lower one. The replica's own last id never falls. It keeps its own entries where they reach the other's
snapshot, since applying them makes the blocks' files, which otherwise only the other might hold.

`a_wiped_or_rolled_back_replica_does_not_help_to_fork` builds the FAQ's case for both kinds of disk. The replica that knows
the entry has a full disk: it answers questions and cannot replicate. With the floor, the test demanded that the other two
wait. Now it demands that they go on, with every block and page as before. With the copy disabled it fails, on a lost batch.
`an_entry_that_dies_with_its_only_holder_stalls_no_election` timed out after 60 s with the floor.

## One journal file, and an archive of plain files

Vote, log and snapshot share one file that starts with a whole image, so any prefix is a state that the replica was once
in. With two files, a torn log under a newer snapshot is a state that openraft can refuse to start from.

Everything that grows is an immutable file with the same bytes on every replica. That needed the block signatures to go
through Raft, at the cost of a second commit, and the whole path still takes 9 ms. In return, a missed upload, a wiped
disk, a snapshot that skipped blocks and a flipped bit are all one case: fetch the file. Look-ups are binary searches over
files, so there is no index to rebuild or hold in memory.

The first scrubber started from the highest readable block. With that block's file and the progress file both damaged it
checked nothing, and the corruption test hung. It now starts from the highest file name. The same test then showed that a
stopped replica released its folder while an archive write was still running.

## Telling a torn frame from damage

A bad frame with a good one after it is damage, and the replica starts blank. The rule for "after" first trusted the bad
frame's own length. That failed both ways: with the header's sector lost, a frame among a user's bytes counted, and with
both checksum and length damaged, later frames did not. A salt was thought to need a new format. It does not: postcard
ignores trailing bytes, so each payload now ends in 16 random ones, and 0.1.0 can still read the file. In a journal of
0.1.0, which is read once, any later frame counts as damage.

## Pacing followers

In one run on many machines, 960 followers that had fallen behind drew 4 Gbit/s from each replica, and held settlement up
for 83 s. Their pages now have 32 places of their own and share 64 MiB/s, eight times the peak. That run was not repeated
for this change alone.

## Writing beside the gateways

On one machine the witnesses' syncs share a disk with the replicas. The table shows the p99 of a 4 KiB sync every 2 ms by
another thread, in ms, for each run made.

| how a 2 MiB piece is written | at 8 MB/s | at 120 MB/s | backlog | CPU s a GB |
| --- | --- | --- | --- | --- |
| page cache, then sync | 1.1 | 21 | 29 | 26 |
| direct, whole (b1b1ac8) | 8.2, 2.9, 6.1, 1.2 | 32, 22, 23, 34 | 32, 34, 27, 46 | 10 to 13 |
| direct, 256 KiB chunks paced at three times the recent rate (7f1ce38) | 1.5, 0.8 | 8.3, 10 | 8.4, 12 | 12 to 15 |
| direct, 256 KiB chunks, one at a time for each replica (chosen) | 1.6, 1.4 | 3.4, 3.7 | 3.5, 4.8 | 13 to 14 |

The guess was that direct I/O would be enough, and then that the rate was what mattered. It is the depth of the queue: a
pace high enough for a backlog lets eight pieces into the queue together. The paced writer also fell to 110 MB/s while it
ramped up. One chunk at a time caps a replica at 256 KiB for each write latency, which is 128 MB/s on a 2 ms disk.

## Hashing once

Only the leader decodes a piece, which hashes each transaction. The others check a keyed BLAKE3 tag on the link and store
the bytes under a CRC. Over the whole measurement SHA-256 took about 20% of the CPU, readers included, BLAKE3 4.5% and the
CRC 1.4%. Most of the rest is the kernel.

A reader that asks for the next page before it decodes the present one gets 307 to 380 MB/s, against 144 to 186 MB/s
without. For that, a page's head names its last position.

## Batches may not overlap

The inbox can skip the part of a batch that it already has. The service refuses such a batch, because pieces are served as
pages and must tile the log. To keep a handoff from wasting an upload (120 MB at capacity), the question for the tip waits
up to 1 s for uploads under way. Where uploads take longer than that, the earliest wins and the later ones are wasted.

## Time

The median of the wall clocks fails with one replica down and one wrong. It also follows a majority that jumps for a few
seconds, and epochs published for that hour cannot be taken back. So ledger time runs on the monotonic clock, takes small
corrections from a majority that agrees, and takes a step only after 30 s.

## Not measured

Separate machines, packet loss on the ledger's TCP links, and an archive of more than about 1 GB.
