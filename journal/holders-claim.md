# Any holder claims for a lost saved fragment

**Problem.** Only the gateway that gave a promise out claimed for it. A simulated run wiped that gateway, and lost saved promises stayed unpaid. We had
[argued that nothing could be done](bugs/e15-promise-leaves-before-its-record.md), but the argument assumed destroyed holders. In that run they were only cut off, and
had the fragments and their receipts on disk at the end. The saving path also wants to answer before the gateway's record is synced, which needs someone else to claim.

The options were weighed by argument. Only the chosen ones were built, and nothing was timed.

## When the copy is made

A recovery gives back only what lies above the checkpoint. So the copy must be durable before the checkpoint that passes the fragment over is. A holder that
catches up gets the winner and the checkpoint in one turn, so there is no earlier moment.

| Option | Against it |
| --- | --- |
| copy in the background | all holders learn of the checkpoint together, so one power cut can take every copy |
| search the journal at each start | it needs a durable mark of how far was copied, and reads whole segments |
| hold the journal's records back in the driver | a second queue, which answers from the log would have to wait in too |
| the protocol's turn waits for the copy (chosen) | a turn can take a sync, and 2 s on a disk that hangs |

Waiting is bearable only if it is rare. Nearly every takeover drops a tail that a few witnesses hold, and the first design kept all of those for a day. But if six witnesses'
seals deny a fragment, it was saved only if three of them lie. Those tails are now let go at once, so a copy takes a lie, a sign-off, or a run of failed takeovers.

A skip ahead deleted the unfinal log unseen. Handing the settled headers to the watch would have convicted the liar and saved no fragment. Following the settled log past
what the node holds does both, with no new input, for about one batch more. A node whose disk is stalled still skips at once, since it may need the room.

## Holders with no certificate

The leader can lie while the collectors lose power. The user then has the only certificate. But enough witnesses still have the fragment, and each signs its receipt again when it drops it.
That says nothing new, since its last receipt vouches for the fragments before it. They send these after each block, and whoever has enough claims.

| How they meet | Against it |
| --- | --- |
| as ordinary votes | the check on arrival needs the slot's epoch, which a node forgets long before the window ends |
| through each other's API | it may listen on loopback only |
| on the ledger | new state that any witness could fill |
| a message that is checked when it is used (chosen) | the witnesses must be up together with one of them |

**The gap.** With the user's gateway gone, no certificate on any gateway's disk, and fewer honest witnesses left than it takes to save, no node can tell the fragment from one that was never saved. Claiming
for it anyway would pay for every tail of a slashed leader at the victims' expense. The user still has its certificate. Followers keep no book, so one that has the only copy does not claim.

## Turns

One block for each rank would outlast a first window of five blocks as soon as four holders are gone. So the groups double: one signer, two, the rest, and everybody once two blocks are left.
Each looks at the last block's claims first. Sending one claim as a probe would be cheaper, but anyone could claim just that one. With 24 holders on a real inbox each claim is sent once.

## Signed promises

Nobody else can claim for these, and they used to leave unrecorded if the disk failed, and be dropped beyond 2 GiB. Withholding *saved* answers protects nobody, which had hidden that withholding
*signed* ones does: the client just gets the saved answer. So a signed promise now leaves only with its record, and the 2 GiB limit has gone with the case that needed it.
