# Noticing that a replica was restored

## The problem

[A start asks for later blocks](asking-for-later-blocks.md), and gave the silent 20 s whatever its folders were. That rested on "nothing on their disks shows a restore", which is true only of a snapshot
of the whole machine. Gateways have long noticed the other kinds. [The fork](bugs/restored-replicas-fork-while-the-gateways-are-down.md) took only that the gateways came up later than the replicas.

## Options

Only the chosen ones were built.

| Question | Chosen | Lost |
| --- | --- | --- |
| What shows a copy | A small file that names its own `Identity`, and is replaced for each block | The same in the Raft journal: that is replaced only every 256 entries, so a younger backup that is written in place would pass. A file that never changes: `rsync` skips it. |
| What shows a volume's snapshot | The height in a note beside the key, written after that file | A count of runs: a snapshot of a running replica has the same. |
| What the note does | It is evidence of a block, as an archive's mark is | Only lengthening the wait: emptied gateways would then end it, and the replicas would sign a height that they know they have had. |
| When the limits go | If restored and empty folders are a majority. Otherwise an untouched one has all that was committed. | For any one copy: a move of one replica and a power cut would need an operator. |
| `rejoin` beside a silent replica | Refused if the silent, restored and empty are a majority, unless `--restored` is given | No way on: replicas that have moved would stop for good with one dead peer. A longer warning: scripts run the command that is printed. |
| The 3 s for the rest, once a quorum is level | Kept, for folders that show nothing | 20 s always. That costs each power cut with one gateway down 17 s more, and saving may need the ledger within 10 s. It would gain only where whole machines and a quorum of gateways go back to the same block, and its holder speaks between those two times. |

## Cost

Each replica replaces two small files for each block, in the background and at most four times a second. A start replaces one before it takes part.
After a move of most replicas at once, or on a file system whose inode numbers change, a start with a silent gateway or archive needs `tidewater rejoin --restored`.

## What no rule can close

Take a snapshot of every replica's machine, make a block that reaches only nodes which then fall silent, and restore the snapshots. Every byte that the replicas can read, and every message that they get,
is what a power cut at the time of the snapshot would have left. That start must need no operator, so this one goes on too.
`last_blocks::replicas_on_snapshots_of_their_whole_machines_…` is expected to fail. The model of rejoining was not extended: it has no time limit that runs out.
