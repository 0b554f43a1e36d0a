# Telling a moved folder from a backup

## The problem

A gateway that is moved should keep its votes: if three of eight lose theirs, the chain waits for a sign-off. A gateway on a backup must not keep them, or it denies its receipts.
Both leave the same files. Release 0.3.0 guessed between them from its peers' memory of its runs, the inbox's last slot, a note beside the key and the operator's word (`vouch`).
Some twenty bug entries in this journal each mended one wrong guess, and four cases still failed:

| Case | Wrong how |
| --- | --- |
| `cold-backups-of-whole-machines-deny-their-receipts` | Backups of all passed for a move, and a promised index was given out again. |
| `move-of-all-waits-if-one-was-vouched-for`, `moved-gateways-a-crash-and-a-restart-stop-the-chain` | A move passed for backups, and the chain waited. |
| `own-disks-lose-their-votes-beside-peers-that-stayed-up` | A start on an empty folder made the real one look old. |

No rule that reads only those files can get the first two rows right. So the operator makes them differ, and something that was not restored with them counts the uses.

## Options

| Option | Verdict |
| --- | --- |
| More signs from peers | They are restored too in the first case. |
| Every start asks the ledger | Safe and needs no command, but nothing restarts while the ledger is down. |
| The account's nonce as the one-time number | Needs no new entry, but `move` would need the ledger, and any transfer would void the move. |
| A counter in the folder, raised on the ledger | A retry cannot be told from a rival. A folder that began empty must also learn the counter before it can be moved. |
| A random name for each folder, replaced on the ledger under a counter (built) | |

Only the last was built. The counter keeps a signed request from being used twice. The name says who won.

## What was built

- A copy has no record, and keeps its log and its receipts, which a sign-off keeps.
- `tidewater move` writes the folder's name into `synced`, in place, as a ticket. It needs no room and no ledger, works after a crash, and refuses a copy.
- A start with a ticket draws a new name, syncs it, and asks the ledger to put it in the ticket's place. It neither votes nor gives a horizon before the answer.
- Any other start asks too, but waits at most a second, and only if no peer has stayed up. Another name refutes its folder, also after it has begun to vote.
- A record that is begun anew gets a new name, which voids every ticket and refutes every older folder.

## Traps

**A retry.** The first design derived the new name from the ticket and the file's inode. An image of the whole disk keeps the inode, so one made between `move` and the first start would
have passed for a retry for ever. The name is random instead, and a copy's start deletes it.

**A plain restart raises nothing**, so an older snapshot of the volume has the right name. The note of each run stays beside the key for that. Its arming vote is gone, since it counted only against copies.

**An empty folder that may be the wrong one.** Its first wish makes the real folder out of date. The plan was to have it silent until a checkpoint passes its horizon. That stops a chain of
eight with two down and one emptied, which needs its vote for that checkpoint. It is silent only while it cannot help: the log stands still, and those with a record are no quorum. It does begin
after 2.4 s if it completes a quorum and the silent ones could complete one with records, since they may be cut off and seal on the ledger. Meanwhile it gives its peers its horizon.

**An emptied gateway does not wait for the ledger.** Waiting would close the gap below, but an outage of the ledger would then keep a sound gateway from voting.

**The new name must follow the new record.** If a refuted folder took its name first and then crashed, it would be believed with its old votes. So the node asks only once the protocol says that the new record is on disk.

**A name that the ledger never heard of.** At first it could replace any other at any later start. Another model began a record in an outage of the ledger, ran the gateway on a third folder, and went back: the stale folder
voided the right one. Letting it replace only the first name after a restart (`bf2059f1`) was worse: three disks that were replaced in an outage, and then a crash of all, needed a sign-off.
The ledger now keeps the slot in which each folder's record begins, and after a restart such a name replaces only an earlier record.

**Earlier releases.** Every key starts with the name zero, which is that of a folder without the file. So an upgrade in place needs no step, and the new `move` works on a stopped folder of any release.
Marks up to 0.2.0 name no file, so those folders count as originals wherever they are, as before. That is why the release archives still keep their votes. An archive of 0.3.0 or later must be marked before it is packed.

## What it costs, and what is left

- A move needs the ledger. One that was not announced costs its votes, and so does a defragmenter that passes while the gateway is down, even after a clean stop.
- An old original, or an unspent ticket, is believed if the ledger is down at its start, or was down through the whole of its own last run or the later one. The note, the peers and the certificates must also show nothing. That is a snapshot of the whole disk by another road.

## Peers that remember

The last gap above needed two things to be forgotten: the ledger's word, and the peers' memory of the gateway's wishes, which a restart of all wiped. Only the last option was built (`4ee7e9db`).

| Option | Verdict |
| --- | --- |
| Every start waits for the ledger | A power cut of all then stops the chain for as long as the ledger is down. |
| Only a folder that has missed a slot waits | Rarer, but a sound gateway that was merely down looks the same, and the takeover may need its seal. |
| Peers sync each wish that they hear | A file's write for each slot on the disk that saves. |
| Peers note where each record begins | Two records that were begun in one wait have the same beginning. |
| **Peers note a run's first wish, and one more each time that the run has doubled** | About 16 writes for a peer's run of a day, and no wait. |

The note goes into the answer to a restart beside what the peer has seen since its own. The two cannot share a field, since the second also tells the asker whether to wait for the ledger.
A noted wish is at most one past the running slot, so a liar causes one write a slot at most.

It narrows the gap and does not close it. Nobody waits for the write, so a run that ends within that time, with all its peers and the ledger, leaves no trace. So does one that fewer than three of the answering peers heard.
`peers_refute_a_folder_that_was_left_behind_…` fails at `6a11ee57`.

## Peers that are waited for

A wish is a poor sign of a later run. A folder that is put away just after a wish, and is back before the next, lacks none: it was believed in four seeds of four. `0c19d044` closes the gap.

| Option | Verdict |
| --- | --- |
| A new record waits for the ledger or for peers, whichever answers | The ledger's note is of no use if it is down at the return. |
| Wait for three peers to note a wish | The return may hear none of them. And with a quorum, only three are sure to answer, of whom two may lie. |
| Every run waits for a quorum | It would catch snapshots of earlier runs too, but adds two syncs in a row to every restart, and does nothing for those of the last run. |
| **A new record waits until a quorum has its signed number** | Built. One honest answer is a proof. Plain restarts and moves pay nothing, and no vote counts without a quorum anyway. |

The number is noted before the record begins. The other way round, a start that was cut short would leave a record under a number that a later, whole one might not exceed.
The journal is synced before the number leaves, or a crash could leave a refuted record under it. Peers that start are sent it again, since they may be new or emptied.
A node's notes did not outlast a skip ahead, which would now have refuted a sound folder, so they do.

What is left is within the fault model: a peer that has lost its disk since, while the gateway was down, counts among the two that may deny the number. A damaged `notes` file costs a folder of a later generation its votes.

## Results

With `05333524` the four cases pass. The chain goes on 0.1 to 1.5 s after the moved gateways start, on a busy machine, and waits on the backups.
Fresh plans of the simulator turn power cuts into moves and lost disks into copies in one run of three. Its oracle no longer excuses a moved gateway that gives up its record, and fails a backup that keeps one.
40 runs each of crashes and liars and 30 of losses, from seed 734,000,000, passed with 359 changes of incarnation. That is a small sample.
