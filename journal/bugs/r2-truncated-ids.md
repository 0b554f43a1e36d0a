# Repeats were known by 96 bits of an id

**Found by** the independent test of the guards, by reading, which a model did.

## How it showed

No real collision was searched for: that takes about 2^48 hashes. With the key cut to one byte, a leader ordered 300 transactions in a fragment that
its witnesses took for one with repeats. A user with such a pair could have deposed every honest leader until the pair expired.

## Cause

The table of recent ids kept 12 bytes of each. Its comment counted the work to match somebody else's transaction, but a user chooses both of a pair.
Within one fragment the leader compared whole ids, and the witnesses those 12 bytes.

## Fix

The table keeps whole ids, and the leader uses the table's own key. The second change alone would have ended the disagreement at no cost. But a gateway would
then have told the sender of the second transaction that it was in the log, at the first one's index.

The other shortened hashes were read, and left as they are:

| Where | Bits | Why a collision does no harm |
| --- | --: | --- |
| the store's index | 32 | Every candidate is compared by its whole id. |
| an outline's checksum | 16 | The fragment's root catches it. |
| the filter of refused transactions | about 49 | It only decides who is refused first in an overload. |
| a relay shard's hash | 128 | A pair takes 2^64 hashes of whole shards, and the bundle's contents are verified afterwards. |

## Cost

An entry of the table takes 36 bytes for 16. At 40,000 transactions a second that stay valid for a minute, that is 48 MB more before the table's slack,
by arithmetic. The effect on speed was not measured.

## Test

`a_user_whose_transactions_collide_cannot_part_a_leader_from_its_witnesses` in `crates/protocol` shortens the key to one byte. It was seen to fail
while the leader compared ids in its own way. It also checks that the last byte of an id counts.
