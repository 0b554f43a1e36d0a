# The ledger's elections go by one measure of silence

openraft's timeouts are fixed when a node starts. One number, `election_timeout_max`, is the longest election timeout, the time for which a follower refuses its vote, and the time within which a leader must have been
answered to take an entry or a read. At 900 ms it was too short for [far links](bugs/settlement-falls-behind-on-far-links-with-heavy-loss.md) and for [slow disks](bugs/no-leader-on-slow-disks.md).
The slow disks had been given three mechanisms of their own: a wait that doubled, a wait of eight syncs, and a probe of the disk to end that wait.

## The design

The library's election timer and its silent periods are off. `crates/ledger/src/raft/patience.rs` measures how long a replica has been without its leader, or a leader without its majority.

- The limit is 1.5 s and twelve mean round trips.
- The measure stands at zero while a vote is being synced, and starts again with each change of the vote.
- Below the limit a replica does not stand, and backs nobody's trial vote. So a candidate with a quick disk cannot end the term that a slow voter is still syncing, and need know nothing of that disk.
- Above it a leader sends no heartbeats for two limits out of three.

The three mechanisms for slow disks are gone.

## Fewer syncs in a row

The library syncs a candidate's vote, then a voter's, then the news of the victory on the winner, then that news on each follower, and only then the first entry. Its one task is blocked during the first four.

The journal now tells it at once that a vote is saved, and the replica waits where safety needs it:

- No answer to a vote, an append or a snapshot leaves before the vote is on the disk.
- A candidate is handed no vote before its own is on the disk. If it crashes earlier, it has not led, and the answers die with its connections.
- That the candidate has won is written with the next frame. Raft itself stores only the term and the candidate. The library needs the mark only to let a leader go on after a restart, which is turned off here.

So two syncs follow each other up to the first commit, where five did. The journal's format and the messages are as before.

## Options

Only the last was built in full.

| Option | Verdict |
| --- | --- |
| A lease of 2 s with the library's timer | Tried earlier. That timer adds up to a second lease, so it slows every change of leader, and still bears no loss at 370 ms. |
| Send each heartbeat again every 100 ms until one is answered | It hides loss but not distance, and keeps a leader audible that should fall silent. |
| Hold back while a call for a vote is out | A hung third disk would hold the only replica that can win for a minute. |
| Sync no votes, since [no disk is trusted](ledger.md#a-voter-that-forgets) | A power cut of a majority would then count as a rollback of a majority. |
| Own timer, and a lease of 1.5 s (chosen) | On short links an election begins after 1.5 to 1.8 s, where it began after 1.4 to 1.8. |

## Costs and limits

- A dead leader is noticed twelve round trips later: after about 3.5 s on links of 150 ms there and back. A replica that is cut off says that it is ready for as long.
- A leader that has lost its majority, but is still heard, falls silent after 1.5 s in place of 0.9.
- The library still refuses entries unless a majority has answered within the lease. That stopped all blocks at a round trip of 1.4 s, until [the two leases were parted](bugs/no-block-on-links-of-seconds.md).
