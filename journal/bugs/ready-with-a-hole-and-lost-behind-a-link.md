# Ready with a hole in a pack, and history called lost behind a link

Both are fixed, the second [here](history-called-lost-during-an-outage.md#what-a-tester-found-in-the-fix). A model found them on real processes: see [its trials](../second-reading-of-the-ledger.md#finds).

## A replica is ready while a pack lacks a piece

**How it shows.** One head in the middle of a stopped replica's pack is zeroed. The replica starts, and is ready without that piece. The patrol brought it back 9 s later, but that time grows with the history.

**Cause.** A start [trusts the note `counted`](../packs.md#what-is-left), so that it need not read all history. With the note deleted, it fetches the piece first.

**Risk.** An operator waits for "ready" before discarding the next disk, which may hold one of the other copies.

**Fix.** The note checked a pack's length and its last file, which says nothing of the middle. It now lists the counted files of the packs that the replica itself can change: each kind's newest two, and its oldest two once pruning has begun.
A start scans those. Every other pack must have the time of modification that it had when its heads were last read. Any mismatch has everything counted.

So a start finds what 0.5.0's did: whatever went through the file system. Neither finds a sector that rots in silence, which is the scrub's job.

| Also considered | Why not |
| --- | --- |
| Times of modification alone | The newest packs always differ, and the case's pack is one of them. |
| A count of files for each pack | Pruning lowers it between two notes. |
| Count again from the first changed pack | Pruning changes the oldest. |

**Tests.** `replica-is-ready-with-a-hole-in-a-pack`, and `the_note_holds_for_no_pack_with_a_hole_be_it_open_or_closed`.

## A dangling link counts as the archive's word

**How it shows.** An archive's `pieces` is a link to a volume that is not mounted. A reader is told that its entry is lost from every archive, where that is only an outage.

**Cause.** The marker file vouches for the archive's top folder alone. Beneath it, the system says "no such file" for a missing object and for a missing volume alike.

**Test.** `history-is-called-lost-behind-a-dangling-link`.

## A tester's trial of the first fix

A model that wrote none of it restarted replicas 60 times, 20 of them while pruning, after holes, cuts, older copies and deletions in all four kinds of pack. Each had its files again before it was ready.
It only read the code for closed packs, and found two gaps. An edit that keeps a pack's size and time passes, as silent damage does. And a pack that fails to open just as pruning comes to it is noted with no files, which is open.
