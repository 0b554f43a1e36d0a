# A sign-off dropped a saved entry, since its holder's notice waited

**Found by** the tester `core`, a model (N1.2). It is the fourth round in which a notice waited for something.

**How it showed.** The last holder of a saved entry had synced its receipt and missed the certificate. It reached the ledger in time, and the entry was dropped all the same: if its disk failed every sync,
if it restarted on a disk that took 1.5 s for one, or if it had 35 epochs to fetch.

**Cause.** A notice was one more output of the protocol, and so had all that the protocol waits for in its way. Each round removed one wait.

| From a process's start, the notice waited for | Now |
| --- | --- |
| Two or three syncs in opening the journal, more after damage, and for ever on a disk that fails them | The files are read beside the start, with no lock and no sync |
| The replay of the last minute's ids, the file `incarnation`, the ports | The same |
| The scan of cut files, a byte at a time over holes and torn ends, and the check of their records against the schedule | The same, for as long as there are cut files. The scan searches its buffer. |
| The channel to the node, the loop's queue, and the brake of a slow disk | The ledger's task asks the node between two turns (`Machine::holdings`, which takes `&self`) |
| An answer within 50 ms or else the next reading, and a place among 16 errands | The same |
| A new sync, behind all earlier statements | Only receipts that are synced are shown |
| The whole schedule | Only the receipts' own epoch, which is one call if the folder lacks it |
| The gateway's newest number being that of the slot | The number comes from that epoch |
| Reading the final log, and for a bare certificate the uploads before it | Notices go first, the highest at their head |
| The clock, the horizon, peers | It never did |

What is left is one reading of the board and one call to the ledger's leader. The upload no longer waits for a sync or for later epochs either.

**Options that lost.** Both were argued.

| Option | Why not |
| --- | --- |
| Drop the sync and the test of the schedule, and no more | It passes the three cases, and leaves the other rows for a fifth round. |
| A new post, "wait for me", that needs only the key | It needs version 8, which a stuck chain cannot adopt. Any one gateway could force a second order, and followers could not use it. |

**What a reader of files cannot know.** A receipt that is written and not synced may be denied by a later seal. The first fix counted a receipt only if a later frame showed its sync, and so missed the very last one before a kill.
The tester `b1`, a model, lost an entry that way, with a disk that came back read-only. The file `synced` shows that sync too, since it is written before the receipt leaves. After a power cut it may lag, and the reader then syncs the
segment itself, once all that is sure has gone out. So the last receipt is late only after a power cut on a disk whose syncs then fail or take seconds. Signing it unsynced could cost an honest gateway its stake.
[That has since been fixed too](last-receipt-after-a-power-cut.md).

**Cost.** Each start reads the board once more, and twice a second while there are cut files. A start that fails on its disk takes up to 4 s longer to exit. Such a node's notice holds the sign-off
until its folder is copied to a sound disk, or operators give it up.

**Tests.** In the simulator `a_sign_off_keeps_the_tail_of_a_holder_whose_disk_fails` and `…_that_lacks_the_newest_epochs`. Its checker used to excuse a holder with a stuck disk, and no longer does.
With a real ledger, `a_notice_waits_for_no_turn_of_the_node` and `a_folder_on_which_no_node_can_start_gives_notice`. In the store, `a_folder_shows_…`.
