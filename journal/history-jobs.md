# Archive jobs that lose nothing and stop at nothing

Testers, who were models, found seven bugs in the archives of 0.4.0. Most had one of two causes: a height stood in for a look at the files, or a job met a bad file and tried only that one again.
`fbb3b8f4` rewrote the jobs. The options were argued, and only the chosen ones were built.

| Question | Chosen | Against |
| --- | --- | --- |
| What allows a deletion? | A `ReadBack`, which only reading the file from every archive makes | A floor or a mark tells what was true once, and for another replica. |
| What becomes of files below the floor? | A job lists them and reads each back | Going by their blocks misses those whose block file is lost. The listing also archives a few pieces that no batch took. |
| How does a full disk prune? | The floor rises in memory, and is written when that works | A reserve can be taken by another program, and does not work on a file system that copies on write. |
| Bad file, or outage? | After an error, ask for a name that never exists, and then try once more | Error codes differ between folders and buckets. |
| What may a mark pass? | A file that every archive, and every replica that must hold it, says it lacks | New disks skip what is marked. Past a refused file, three replaced disks would lose it. |
| What is called whole? | What this replica has read since its start, and since the last loss that it found | A mark is somebody's word about the past. Keeping the scrub's progress would vouch for an archive that was swapped while the replica was down. |
| Where are losses kept? | 4,096 names and a count of the rest, in the file `lacking` | All names have no bound. A list in the archive needs agreement among its writers. Replicas learn of each other's finds anyway, by being asked for the file. |
| Which archive serves a reader? | The last quickest, and after 50 ms the next too | All at once doubles a bucket's bill. |

## The simulation

The jobs do all I/O through the trait `Stores`. `history/simulation` runs them unchanged in virtual time, on one or three replicas with one or two archives. Archives go down, slow, full or flaky, drop writes, lose objects, get bad sectors and return to old backups.
Replicas crash, fill up, and lose files, floors and disks. Each deletion is checked as it happens. After the faults every job must go on, and each file must be mended or reported. The census is a stand-in there, so `tests/ledger/history` runs real replicas too.

Seeds 425, 1460 and 2315 of the first 4,000 found a bug in the new code. It told a bad file from an outage by reading the marks, so an archive with all marks on bad sectors was down for good (fixed in `2b9451ab`).
Seed 78 found one in the checker, which took an unreadable object for a sound one.

Six of seven wrong variants were caught. The seventh ends a round of deletions at its first error. That only delays the rest, since the next round has another order.

Seeds 0 to 999 pass on the final code, and so do those three.

## What it costs

- Each replica reads each new file from each archive once more, since its scrub follows the mark.
- An archive's `height` is 0 after a start, until the replica has read it through. `copied_height` has the old meaning.
- A lost file starts a new pass. With over 4,096 lacking, passes follow each other without a pause.
- A new disk fetches all that some archive has not been given, where it used to skip what any one had.

## What is left

- If the only archive keeps refusing a file that it lacks, later ones are copied but none is pruned. The fault names the file.
- Two archives that have each lost different files are mended from each other, but the pieces of a block whose own file is lost everywhere are not.
- Going back to 0.4.0 deletes unread whatever is still below the floor. That can be a last copy only after a skip, where 0.4.0 would have deleted it too.
