# A node signs only with its own, present disk

## Problem

Three faults showed on real processes. A gateway took another gateway's folder for its own intact record. A gateway whose folder had been deleted went on
signing receipts into the open files. And `/readyz` was true while a wiped gateway still had to sit out the running slot, so replacing
eight disks in turn left no quorum that could speak for that slot, and the chain stopped.

## Whose folder

| option | verdict |
| --- | --- |
| a file that names the owner | It says nothing of segments that were copied in beside it. |
| **the owner in each segment's first frame** | It goes wherever the records go. A hash of chain and key takes the place of the chain's id. |

A foreign folder is refused, not wiped or read as blank: it may be another gateway's only record.

Journals of format 1 name no key. Treating their votes as unknown would stop every chain at the upgrade, since all nodes upgrade together. So the first
node to open one adopts it, after one check: it must have been a witness wherever the journal records a receipt, and the journal must record each receipt of its own that a
stored certificate shows. Two gateways with the same duties in the last slots pass for each other. Nothing in such a journal tells them apart.

## Whether it is still there

| option | verdict |
| --- | --- |
| look the file up before each sync is reported | It is on the saving path, and no safer. A folder can be deleted just after the look. |
| `inotify` | It misses a renamed parent or a new mount, and cannot see that an overwrite was not the node's own. |
| **look by path twice a second, on another thread** | To the network, receipts in that half second are as if the deletion had come that much later. |

Comparing inode numbers is not enough: `cp` writes an older copy into the same inodes. So the store reads back the head of a frame that was synced by the check before.
The node also compares the folder's inode, since a replaced folder is no longer locked. The ledger is off the saving path, and checks its `raft` file before each append.

The node stops rather than going on without votes. A restart already has the one tested way back from any loss.

## Readiness

A gateway is ready once the running slot lies above its horizon, which as a rule takes one more slot. Before, `replacing_eight_disks_in_turn_never_stops_the_chain` ended with a chain that saved nothing for 90 s.

Replicas had the same fault. One was ready as soon as it had Raft's log, while the batches were still being fetched, so replacing three disks in turn could
lose settled data. It now waits for the files of every block and accepted batch from before its start. It votes and leads meanwhile.
