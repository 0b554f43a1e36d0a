# Ready with a hole in a pack, and history called lost behind a link

The first is **open**, and the second [is fixed](history-called-lost-during-an-outage.md#what-a-tester-found-in-the-fix). A model found them on real processes: see [its trials](../second-reading-of-the-ledger.md#finds).

## A replica is ready while a pack lacks a piece

**How it shows.** One head in the middle of a stopped replica's pack is zeroed. The replica starts, and is ready without that piece. The patrol brought it back 9 s later, but that time grows with the history.

**Cause.** A start [trusts the note `counted`](../packs.md#what-is-left), so that it need not read all history. With the note deleted, it fetches the piece first.

**Risk.** An operator waits for "ready" before discarding the next disk, which may hold one of the other copies.

**Test.** `replica-is-ready-with-a-hole-in-a-pack`, which is expected to fail.

## A dangling link counts as the archive's word

**How it shows.** An archive's `pieces` is a link to a volume that is not mounted. A reader is told that its entry is lost from every archive, where that is only an outage.

**Cause.** The marker file vouches for the archive's top folder alone. Beneath it, the system says "no such file" for a missing object and for a missing volume alike.

**Test.** `history-is-called-lost-behind-a-dangling-link`.
