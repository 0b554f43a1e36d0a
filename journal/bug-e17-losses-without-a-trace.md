# E17: losses that leave no trace on the disk

**Found by** the store's own design notes, which a model wrote. The folder that is swapped for an older copy is [E8](bug-e8-backups-count-as-liars.md).

## Damage to the last sync

**How it showed.** A power cut sets `synced` back, and the records of the last sync are then damaged. Recovery takes them for a torn write, and the gateway denies a vote.

**Fix, in part.** A torn write leaves whole sectors wrong. A frame that is one bit from whole is therefore damage, and the node treats its votes as unknown. A torn frame passes for such a one about once in 2^32 divided by its bits,
which only costs those votes. `a_flipped_bit_in_the_last_sync_is_not_taken_for_a_torn_write` was seen to fail without it.

**Open.** A lost or garbled sector in that place still goes unnoticed: `a_lost_sector_of_the_last_sync_is_not_taken_for_a_torn_write` is expected to fail. The gateway then counts as one of a slot's two liars, unless a peer has a certificate with that vote.

With one sync for each receipt no fix is possible. The same bytes are left by a sync that the cut tore, for which nothing was signed. To distrust every torn tail would make a power cut of all nodes need a sign-off.
A second sync, of `synced`, would close it. That was [built and counted](garbled-blocks.md#options) earlier, and was not tried again. It doubles the syncs that every user waits for, and makes `synced` the block that a power cut most often garbles, so it also needs two copies of that.

## Damage that costs all votes

One flipped bit in the last 33 slots, or a garbled `synced`, makes the gateway say that it has no record. That is no lie and loses no promise, but several at once can make the chain wait. It stays, for these reasons.

- A garbled `synced` beside a whole journal looks like a garbled one beside a journal that has lost its end. An older second copy of the mark would hide that loss.
- Repairing one bit from the checksum would also "repair" about one in a thousand large frames with other damage, and serve the result.
- Votes from beyond the cut cannot be kept without the log before them, since a seal's floor must reach every checkpoint vote.
