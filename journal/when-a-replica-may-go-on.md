# When a restarted replica may go on

## The problem

Release 0.5.0 erred both ways. Restored snapshots [forked the ledger](bugs/snapshots-fork-the-ledger.md). And a replica that crashed 8 s after another's death stopped settlement until the dead one was back. With a third of the gateways down that stopped saving too, for 49 s in a model's stress test.

## The rule

A starting replica A must get back every vote and entry that it may have forgotten. Any disk may be a snapshot, and nothing on it shows that. So **only what lives outside the disks can excuse a silent replica**: a running replica's memory, or a person.

| A goes on once | Why it has forgotten nothing |
| --- | --- |
| every other has answered, [twice](bugs/one-round-of-answers-can-be-stale.md) | Nobody is excused. If any copy of an entry is left, A gets it. |
| the others have committed a new entry without it | [That log](bugs/e11-a-restart-beside-a-dead-replica.md#five-replicas) has all that A can have helped to commit. |
| a running replica that is in every quorum has answered, and its leader | [Nothing was committed](voting-a-replica-out.md) without that one. |
| its operator has said so | A folder that was not rolled back is all that Raft asks for. |

Otherwise the silent and the starting replicas hold a quorum between them. Such a quorum may have committed a block, after which the starting ones were restored. All that answer see the same in that run as after plain crashes, so any rule that goes on can sign a height twice.
That covers every wait that is left, with three replicas or five. It replaces the list of special cases, and the notes on disk are gone.

## What else was weighed

| Evidence | Verdict |
| --- | --- |
| A note on a majority's disks (0.5.0) | Forks. Snapshots keep the notes. |
| A mark of an orderly stop | The same: a stopped replica is just when one takes a snapshot. |
| The last block that gateways have seen | It can show that replicas have forgotten, never that they have not. A block may have reached one user and no gateway in reach, and orders and lists of slots take effect before any block. So the command uses it only to refuse. |
| Gateways record that a replica is behind before the others go on without it | Sound, if a quorum of them does. But one dead replica would then stop the ledger whenever too many gateways are down, which is when saving needs it. |
| A lease: nothing is committed without C until it has been silent for some seconds | Each commit waits for the slowest disk, a paused clock forks, and it helps only a restart within those seconds. |
| A's last write, noted in the kernel's memory, with a running peer's word that A has run nowhere else since | It may be sound, and would pass `settlement-stops-when-a-replica-restarts-beside-a-dead-one`. But each of the other ways to go on can happen without that peer, and needs a rule of its own. It helps no reboot and no new container, and not two that restart together. Not built. |
| Of five, vote out a single dead one too, so that two can reboot beside it | Sound on paper. The dead one could then not stand in on its return, and 0.5.0 would misread the membership. Not built. |

All but the first were only argued.

## Shorter and fewer waits

**A closed port counts after 2 s.** The 30 s before a vote-out keep the vote of a replica that is only cut off, and could stand in. One whose process has ended cannot: it needs the others' answers first. A refusal proves nothing, but it need not, since a vote-out is safe at any time.
A machine that falls silent still takes 30 s. The cost: if one of the two that are left loses its disk's service in those 28 s, the third cannot stand in on its return, until that one is started on another disk.

**The new entry can be asked for through any replica.** A broken link to the leader held a start up. The follower that passes the call on also tells the leader of the start, which must stop counting that replica's copies of pieces. A leader or follower of 0.5.0 refuses, and the start waits as before.

In one run each of `settlement-stops-when-a-replica-crashes-seconds-after-another`, 0.5.0 settled nothing in 30 s, and `0f0edcff` settled 2.2 s after the restart.
Replicas of 0.5.0 and of that commit were also run together on real processes, in one run. Each kind restarted on the other's word, beside a dead replica too, and one went back to 0.5.0.

## The command

| Option | Verdict |
| --- | --- |
| A setting, a flag of `run`, or a file in the folder | It stays in the unit or the next snapshot, and ends later waits unseen. |
| A method of the HTTP API | That has no authentication, and a proxy makes every caller local. |
| A message on the replica's port, from a caller that proves its key (chosen) | It needs no new secret, and nothing is stored. |

`tidewater rejoin` first prints the risk and an id, which hashes a random number of the process and the names of the silent. Only `--confirm` with that id ends the wait.
It refuses if the replica does not wait, if its journal is missing or unreadable, if those with a log are no majority, if a block's file lies beyond every log, or if three gateways have seen a later block. Two may lie, so fewer only warn.
A snapshot that is older than one block is thus refused, if the gateways answer. One word is often enough for a bare majority, since a replica that runs then vouches for the rest.

## The model

`crates/ledger/src/raft/model.rs` runs three to five replicas for 3,000 steps of crashes, power cuts, snapshots, empty disks, held links and random bindings. A majority may forget, as long as one replica has all that they had. The rules of rejoining and binding are the product's code, and Raft is a sketch.

| Rule (`8e9516f7`) | Result |
| --- | --- |
| The product's | No fork in 100,000 runs, which committed 1.3 million entries. CI makes 1,000. |
| Also trust a majority's notes, as 0.5.0 did | Forks at seed 1,948 |
| Also go on once a majority has answered | Forks at seed 0 |
| Also take an operator's word that is false | Forks at seed 85 |

It is not exhaustive. In 100,000 runs an earlier form did not find [the hole](voting-a-replica-out.md#at-an-orderly-stop) that opens if a bound replica's leader need not answer. It leaves out compaction, pieces, and the call through a follower.

## What is left

If a majority is restored and the rest answer but are behind, or come back on empty folders, the last copy is gone and the ledger forks. Nodes then refuse it. Running gateways now [show starting replicas their last block](bugs/a-replica-that-is-behind-ends-the-wait.md), which stops that unless all start at once or the gateways have restarted too.
