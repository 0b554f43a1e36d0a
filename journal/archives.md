# History on bounded disks

## The problem

A replica kept every byte: 860 GB for a day at peak. Each start read the header of every file, and a new disk fetched them all, four at a time.

## The design

`9c64c43e` has [replicas copy each block to archives](../docs/operating/ledger.md#archive), and drop their oldest files. The options below were argued, and only the chosen ones were built.

| Question | Chosen | Against |
| --- | --- | --- |
| What moves? | Every kind of file | Pieces alone leave some 300 GB of fragment hashes and five million files a year, which each start counts and each new disk fetches. |
| When is a file copied? | At once. It is read back again before it leaves. | Copying when the disk is over its limit finds a broken archive when there is no room left to bear it. |
| Who knows how far an archive reaches? | The archive, in a mark for each replica | A height in Raft's state stays true after the bucket is emptied or changed for another. It would also be a new kind of entry. |
| Who copies? | Whoever has left the highest mark, until that stands still | Raft's leader has the busiest line already. All at once send everything three times. |
| How is an object checked? | By a replica's signature on its name and contents | A checksum passes a file under another's name. Checking each kind from the genesis needs code for each, and a block's list of pieces is not signed. |

So the replicas agree on nothing, and a second archive, or one for each replica, needed no further code.

Epochs leave later than their blocks. A claim needs its epoch, and its window would close during a long outage of the archive.
Reads that need an archive have their own queue, and the archive its own threads: a hung network volume would otherwise take all 32 threads that the replica has for its own disk.

## What it costs

`crates/settle/examples/history.rs` at `3e41f251`, with a folder, `keep_bytes` of 48 MiB, and the workspace at opt-level 1 on four cores of a busy machine. Each cell is five starts, until ready.

| | 106 MB, 59 files | 10 GB, 5,310 files |
| --- | --- | --- |
| Start on its own disk, s | median 0.11, from 0.07 to 3.47 | 0.11, from 0.11 to 0.19 |
| Start on an empty disk, s | 0.11, from 0.07 to 0.17 | 0.11, from 0.07 to 0.22 |
| Most memory by then, MB | 19 to 20 | 18 to 23 |

The 3.47 s was the first start, and was not traced. The chain was minutes old. On one of over two days, an empty disk also fetches up to 2,700 epochs.

`object_store` and its HTTP client add 40 crates, which took 139 s of one busy core in the dev profile. Half of them served host names beyond ASCII, and are now left out; three of those alone had taken 50 s.

## Wrong guesses

- A folder was first made when it was missing. Beneath an unmounted volume that takes writes and gives them back. The marks kept that from losing anything that had left,
  but a second archive would have filled the system's disk with all history. Since `1a8913c3` the folder must exist.

## What is left

- A replica on an empty disk counts from block 1 while the archive is down, and is slow to reach the blocks that no archive has. It is not ready meanwhile.
- A new disk holds no archived file, so after all disks are replaced in a row even recent history needs the archive.
- An idle chain writes an object for each checkpoint. Nothing packs small files.
- A scrub of a year at peak takes three months at the default rate.

# Reading old entries

A node fetched a whole piece for each page or promise, one at a time: three bytes for each that it served, and 4.6 MB/s from 60 ms away.
With a cache of pieces (`c675c12b`) it fetched 43 MB for 40 in `testing/cases/reading/old-entries-are-fetched-from-the-ledger-three-times`.

To read ahead, a reader must know where the next pieces begin, so each page names eight. At first those were of its own block only, and the pipeline ran dry at each block's end.
The same example reads 600 MB from the archive through the ledger's client, 60 ms away, the two in turn:

| Pages are named | MB/s |
| --- | --- |
| within a block (`3e41f251`) | 81, 92, 92; and 61 in the run above, on a busier machine |
| across blocks (`93c5b9a8`) | 110, 109, 110 |

The depth doubles with each page, within what would take 2 s one by one, so a slow line still carries one page ahead. A miss is charged 2 MiB before it is fetched.
Pages ahead are not charged, since only a reader that takes, and so pays for, whole pages gets any.

## Two later faults

- **A mark could vouch for an empty folder.** The copier looked whether the folder was still mounted, and then wrote its mark. With an unmount between the two, the mark landed beneath the volume, and all replicas went on
  archiving and pruning there. The test of an unmounted folder showed that in 6 of 28 runs on an overloaded machine. No look beforehand can close that gap, so marks now count only beside one that the first copy leaves.
- **A new disk stayed unready while the archive was down**, since it knew no mark to go on from. Since `b6b90d24` it also asks the others what has left their disks.

## An empty folder passed for a new archive

The marks were not enough. While any replica or a second archive still had block 1, the folder beneath an unmounted volume was filled as a new archive, and replicas pruned into it.

| Option | Verdict |
| --- | --- |
| A replica remembers that it has seen marks there | No step for the operator. But a new machine remembers nothing, and is the likeliest to lack the mount. |
| Ask the others what they have pruned | That does not tell an unmounted archive from one that has just been added. |
| **The operator makes a file `tidewater-archive`** (`c175a524`) | One command, in place of making the folder. If it is forgotten, nothing leaves the disks and the status names the file. |

Only the last was built. Each call looks for the file before and after its work. Test: `the_folder_beneath_an_unmounted_archive_…`.
