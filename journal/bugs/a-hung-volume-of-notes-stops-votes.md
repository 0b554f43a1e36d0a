# A gateway stopped voting while the volume of its notes hung

**Found by** a tester, a model. It was a regression from [the first fix for restores in place](a-backup-written-in-place-passes-for-the-folder.md).

**How it showed.** With the notes' volume frozen for 12 s, nothing was saved, though the data disks were sound.

**Cause.** The thread that syncs the journal wrote the notes. Release 0.6.0 had the same fault for one write, a run's first note.

**Fix.** The note of each sync [is gone](../replacing-the-mark.md). The other has a thread of its own, which the first receipt and a stop wait for at most half a second.

**Left.** The kernel ends a process only once its hung write returns. A start still reads the key and the note, which a frozen volume allows and a dead one does not.

**Tests.** The case `gateways-stop-voting-while-the-volume-of-their-notes-hangs`, and the store's `a_node_votes_and_stops_while_the_volume_of_its_note_hangs`.
