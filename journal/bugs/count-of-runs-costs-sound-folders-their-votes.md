# The count of runs costs sound folders their votes

**Found by** an independent test of [that count](cold-backups-between-blocks.md), which a model ran. Both finds were regressions.

**How it showed.** Three gateways of eight ran for 8 s without their data volumes while the chain waited, and then gave up the votes in their real folders. And a folder that was begun on a spare machine lost its votes when it was moved back to the first.

**Causes.** A run was counted at its first record of votes, which it writes as soon as peers have answered. The wrong guess was that a gateway on the wrong folder gets no horizon. And each machine counted from zero, so two counts were not of one series.

**Fix.** The note holds a slot, which only grows wherever the key runs. It is the first in which the run gives a receipt or learns of a saved fragment above its horizon, so a run that only waits leaves none.
A folder is compared by its own journal, and needs no count.

**Left.** A run that only armed [speaks only against a copy](runs-that-leave-no-note.md). If three peers have stayed up and heard its wishes, the real folder counts as out of date, as it always did. `vouch` does not undo that.
`testing/cases/backups/own-disks-lose-their-votes-beside-peers-that-stayed-up` is expected to fail. No fix was tried: a later wish is the only sign of some snapshots, and does not say whether its run gave receipts.

**Cost.** None.

**Tests.** The cases `own-disks-lose-their-votes-after-a-start-without-them` and `move-back-is-taken-for-a-backup`, which the tester saw fail.
The store's `a_folder_keeps_its_votes_after_a_run_on_another_that_only_waited` and `a_folder_that_was_begun_on_another_machine_keeps_its_votes_on_the_first` have the same steps.
