# A gateway that is moved off a full disk loses its votes

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** Three gateways of eight filled their disks, were stopped, and were moved by the manual. Each took its folder for the backup of a running node, and the chain waited for a sign-off. `vouch` then changed nothing.

**Causes.** The store left out the mark of a clean stop if its last write had failed. And the first start on a doubted copy destroyed its votes, before any operator could know that vouching was needed.

**Fix.** A stop cuts off what the failing disk took since the last sync, and writes the mark in place, which needs no room. It does so too if the node never synced in that run.

A start on any copy keeps its votes in `copied.votes`. A gateway that gives them up signs nothing more in the old slots, and keeps a full record of the new ones.
So `vouch` can join the two at any later time, even after the gateway has sealed and armed as a blank one. Damage to the journal removes the file.

**Left.** A disk that hangs, or cannot overwrite in place, gets no mark and needs `vouch`. If the new disk has no room for `copied.votes`, vouching works only before the first start.

**Cost.** One small file, written at the first start on a copy.

**Tests.** The store's `a_node_that_is_stopped_on_a_full_disk_can_be_moved` and `vouching_gives_back_the_votes_that_a_start_on_the_copy_has_given_up`.
`an_operator_can_vouch_for_a_copy_but_not_for_lost_votes` demanded that vouching fail after a start. It demands that of a folder that has lost `synced` instead.
The cases are `moved-from-full-disks-lose-their-votes` and `vouch-comes-too-late-after-a-start`.
The two new tests were seen to fail with the fix switched off. Both cases came out right with it. The second is new, and was not run before the fix.
