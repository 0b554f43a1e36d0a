# A backup that was written into the existing files passed for the folder, and a final entry was lost

**Found by** the tester `record`, a model.

**How it showed.** Eight gateways were restored with `restic restore --delete` during an outage of the ledger. None noticed. Another entry settled at a final index, and the user's claim slashed them.
So it went with `cp -a` on a file system that cannot reserve space.

**Cause.** A copy was known only by the inode, birth time and reserve of the file `synced`, and such a restore keeps all three. The note beside the key exposed an earlier run, but not an earlier moment of the same one.

**Fix.** A second note says how far the folder is synced, and names the folder by that file's identity. It is written before each sync is reported. A start that finds less in the same folder gives up its votes.
That also exposes a snapshot of the data volume from the latest run.

| Other option, each argued | Why not |
| --- | --- |
| The change time of `synced` | `chown -R` changes it too, and would cost every gateway its votes. |
| Its time of modification | restic puts that back. |
| Replace `synced` every second or two | It costs two syncs each time, and misses a backup that is younger. |
| Sync the note with each vote | It doubles the syncs that users wait for. |

**What is left.** Such a restore still passes if the notes cannot be written or are restored too. It can also pass after a power cut, if the backup is younger than what the kernel had written out of the note, as a rule 30 s.
[A second fix](../replacing-the-mark.md) has replaced this one.

**Cost.** One write of about 80 bytes to the page cache in each sync, on the saving path.

**Test.** `a_backup_that_is_written_into_the_existing_files_gives_no_votes_unless_it_has_them_all`.
