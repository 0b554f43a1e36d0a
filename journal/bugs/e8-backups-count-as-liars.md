# E8: a gateway on a backup counts as a liar

This describes release 0.3.0. [Tickets on the ledger](../moves.md) have since replaced its rules for copies, and `vouch`.

**Found by** the project's audit, which a model wrote and ran (seed 5009), and then written down as a limit. W7 and W10 are the promise and the scenario that were narrowed for it.

**How it showed.** A gateway on an old copy of its folder denied receipts that it had given. Three such lost a saved promise, and their stakes. A leader and seven witnesses on backups 0.3 s old stopped the chain for good.

**Cause.** Only one thing exposed an old disk: three peers that had seen a higher wish from it. That misses a backup from the running slot, and any backup after a restart of all nodes.

**Fix.** There are three more signs. With any of them the gateway says that it has no record, as on an empty disk, and keeps its log.

| Sign | Catches |
| --- | --- |
| `synced` names its own inode, birth time and reserved room, and whether the node had stopped | any copy of a running or crashed gateway's files, however fresh |
| A copy of a stopped gateway meets a later slot than any that it voted in, from a peer or the inbox ([a move can look the same](moved-gateways-go-blank.md)) | a cold backup, and those of every gateway once the inbox has a later slot |
| A certificate has a signature of the gateway's that its disk lacks | most snapshots of a whole disk that are over a second old, with no peer having stayed up |

The second rests on the horizon: a later run signs only above the last slot that the copy has voted in. We first gave up every copy that the log had passed, and wrote here that this cost nothing
that a restart would not. [That was wrong](moved-gateways-go-blank.md). The third sign's verdict is stored at once, or the log that the gateway then fetches would hide it from the next start.

A crashed gateway's files, rescued to another disk, look like a backup. `tidewater vouch` takes the operator's word for them.

**Options that lost.** None of these was built.

- *Inode and birth time alone.* `cp -a backup/. data/` keeps both. It has to truncate the file, though, which frees room that was reserved beyond its end.
- *The change time.* It catches that too, but also `chown -R`, a relabelling and `cp -al`. After a power cut of all nodes, those would force a sign-off.
- *Distrusting every copy.* Moving all folders at once would need a sign-off.
- *Believing a cold copy if its horizon is not above its last vote.* Gateways that are stopped one by one go on wishing, so a moved set would have been blank.

**No fix is possible** for a fresh snapshot of a whole disk whose receipts nobody in reach has seen. Take two runs. In one, the leader and its witnesses are cut off and restart at time t. In the other they go on to save a fragment,
answer its user, and are then put back on snapshots from t. Every disk and every message after that is the same in both. The first chain must go on, so the second does too. Only a write to more nodes before the answer could tell them apart, and those can be put back as well.
A second model checked this argument, and found no hole for snapshots from the present run. One from an earlier run is [noticed](cold-backups-between-blocks.md) if the key is on another disk.
For the same reason nothing helps against three witnesses that lie on purpose: the seals that a takeover needs share only three with a fragment's receipts.

**Also left**, if the note of runs beside the key is put back too. A backup that release 0.2.0 or earlier wrote names no identity. A cold backup passes if the gateway ran again only in a slot of which no peer in reach knows a saved fragment, and no three remember its wish.
On a file system without `fallocate`, a copy written over the same files passes the first sign.

**Cost.** `synced` grows from 12 to 43 bytes and reserves 128 KiB. Earlier programs take that for damage and give up their votes. A stop takes one more sync. After a move of most gateways, the chain waits for the ledger.
Several gateways that crashed and were then copied can need `vouch` or a sign-off. Nothing is added to the saving path.

## Tests

- The store's `copies.rs` puts backups back with `mv`, `cp`, `cp -a` and `tar`.
- The simulator's `backups.rs`. Fresh snapshots [have a bound](../extra-seal.md#the-bound-that-remains).
- `testing/cases/backups/backups-deny-their-receipts`, and the audit's `backups-of-all-holders`, which has the faults of seed 5009 again.
- Three cases need a backup that goes unnoticed, and so vouch for theirs: `old-backups-never-slashed-after-a-long-outage`, `claim-refused-for-too-many-epochs-after-a-long-wait` and `contradicted-final-log-never-stops-the-node`.
- Three of the store's tests set `synced` back by writing a new file over it, which is a copy. They write in place instead, as a power cut does.

- `two_holders_that_come_back_on_old_disks_during_a_takeover_lose_nothing` demanded takeovers on old disks' seals, and its disks are refuted. It keeps that plan, and makes the demand of disks that are 3 ms old.

The case lost its promise before the fix. With it the chain waits and names a slot, and with `MOVE=1` it goes on by itself. The store's and the simulator's tests of backups were seen to fail with the signs switched off.
The audit's scenario had no violation with seed 5009, at 500 transactions a second on a busy machine: nobody was slashed, and saving resumed 1.6 s after a sign-off. That lost 40 saved promises, which no disk held any more, and charged their witnesses. 250 new seeds of each of the simulator's three mixes passed.
