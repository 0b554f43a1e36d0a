# Cut files and sign-offs

**Found by** the tester `sectors`, a model, in [the fix that keeps what a start cuts off](a-start-deletes-final-entries-behind-damage.md).

| Case | How it shows | Cause, by reading |
| --- | --- | --- |
| `sign-off-drops-a-saved-entry-that-is-whole-in-seven-cut-files` | All gateways are killed, each with a bad bit, and the user's stays down. A sign-off then loses a saved entry that seven disks hold. 0.4.0 loses it too. | `store/src/salvage.rs` passes over `Record::Witnessed`, so no witness brings its uncertified tail to the board. |
| `cut-file-brings-back-what-a-sign-off-dropped` | A damaged follower that missed a sign-off gives a dropped entry as final for half a second, while ready, and stops with status 3. This is new. | The cut file is offered before the ledger is heard, and counts as live. |
| `cut-file-fills-a-disk-that-had-room` | With the ledger down, one bad bit takes a disk from 60% to full, and its gateway stays unready. This is new. | Only settlement deletes a cut file. |

**All are open.** No fix was tried. We kept the earlier fix, since the bug before it deleted last copies.
