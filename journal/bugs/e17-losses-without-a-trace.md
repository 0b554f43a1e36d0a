# E17: losses that leave no trace on the disk

**Found by** the store's own design notes, which a model wrote. The folder that is swapped for an older copy is [E8](e8-backups-count-as-liars.md).

## Damage to the last sync

**How it showed.** A power cut sets `synced` back, and the records of the last sync are then damaged. Recovery takes them for a torn write, and the gateway denies a vote.

**Cause.** With one sync for each vote, a torn sync for which nothing was signed leaves the same bytes as a whole one that was damaged. To distrust every torn tail would make a power cut of all nodes need a sign-off.

**Fix.** A sync is reported only once another has followed it. Every frame says how far the journal was synced when it was written, so the second sync shows that the first was complete, and recovery already looked for that.
Under load the second sync carries the next records. Otherwise it is one block of padding. If it is torn, nothing was signed on the first. No format changes. Small syncs have since been [written twice](../one-sync.md) in its place.

| Option | Verdict |
| --- | --- |
| Taking a frame that is one bit from whole for damage | The first fix. It missed lost sectors, and is [kept only for journals of earlier releases](flipped-bit-in-an-earlier-journal.md). |
| Syncing `synced` too | The same two syncs, but that block is written in place, so a power cut would often garble it and cost all votes. |
| A parity block in each sync | Not built. It keeps one sync, but mends only one lost block, and needs a repair step in recovery. |

**Cost.** Every receipt and vote waits for one more sync, so a disk may be only half as slow for the same latency. A sync that nothing follows takes 4 KiB more. A stop takes one more sync.
With `journal_bench` and one node, once each on a busy machine, the median wait rose from 0.9 to 1.6 ms at an idle leader's pace, and from 1.0 to 1.7 ms at 128 entries each 3.2 ms.
With every sync of eight gateways slowed to 30, 100 and 200 ms, a user's median wait rose from 97 to 138, 313 to 414 and 720 to 917 ms. At 500 ms both builds save only now and then.
The syncs doubled in both benchmarks. The space doubled in the first, and grew by a sixth in the second.
The virtual-time model still makes one sync, so its waits are too short. With the second one modelled, two of its tests passed their ceilings for the p99: 96.5 ms against 88 with a takeover, and 42.0 against 39 on crowded machines. That change was not kept.

**Left.** Damage that takes the second sync as well as part of the first, in the same power cut, leaves what an earlier moment of the disk would. That is [a snapshot](e8-backups-count-as-liars.md).

**Tests.** `a_lost_sector_of_the_last_sync_is_not_taken_for_a_torn_write` was expected to fail before, and is otherwise unchanged. `no_lost_block_hides_a_sync_that_was_reported` cuts the power as soon as a sync is reported. Both were seen to fail with the second sync switched off.

## Damage that costs all votes

One flipped bit in the last 33 slots, or a garbled `synced`, makes the gateway say that it has no record. That is no lie and loses no promise, but several at once can make the chain wait. It stays, for these reasons.

- A garbled `synced` beside a whole journal looks like a garbled one beside a journal that has lost its end. An older second copy of the mark would hide that loss.
- Repairing one bit from the checksum would also "repair" about one in a thousand large frames with other damage, and serve the result.
- Votes from beyond the cut cannot be kept without the log before them, since a seal's floor must reach every checkpoint vote.
