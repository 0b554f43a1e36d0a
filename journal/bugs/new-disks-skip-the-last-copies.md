# Replacing disks and archives by the manual lost history

**Found by** the tester `t-ledger`, a model.

**How it showed.** `doctor` said `ok` for a new archive at block 16 of 390. The old one was removed, the disks were replaced in turn, and 47 of 74 pieces were gone. New disks also skipped pieces that the only archive had lost.

**Cause.** `doctor` held an archive only against its own replica's floor. A new disk skipped to the archive's mark unread, or to one replica's floor though another kept more.

**Fix.** An archive is `ok` once it has been read to within eight blocks of the ledger's last. A replica skips only to the lowest floor of the others, and only if a majority of all replicas names one. One that keeps a file below its floor for an archive that lacks it names none. What only a minority keeps, no skip can protect, so the manual asks for `ok` before a working disk is discarded.

**Not enough.** The first fix took the lowest floor of whoever answered. One replica's restart would have been enough to skip what it kept.

**Cost.** A new disk fetches what the others keep before it is ready. An archive that is written or read back more slowly than the chain grows is never `ok`.

**Open.** The tester `b-ledger`, a model, found that a small new disk now fills if another replica keeps far more and the archive is down: `new-small-disk-fills-beside-a-replica-that-keeps-all`. Nothing is lost. No fix was tried. Each replica could name the floor that it would have under the asker's `keep_bytes`.

**Tests.** `replacing_disks_and_archives_by_the_manual_loses_nothing` runs seeded operators, and loses a block under the old rule for `ok`. `a_file_that_one_archive_refuses_and_the_other_loses_outlives_every_disk` fails if files below a floor are ignored. The cases are `changing-archive-and-disks-by-the-manual-loses-history`, whose move now waits, and `new-disks-are-ready-without-history-that-the-archive-lacks`.
