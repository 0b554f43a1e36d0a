# Replicas kept turning unready when a needed disk synced in a second

**Found by** an earlier test of the ledger on slow disks, which a model ran. It was a known issue with no case.

**How it showed.** Blocks took 3 to 6 s to make. With a short `block_ms`, every replica said by turns that its next block was overdue, and refused reads, though it had the ledger's latest block.

**Cause.** A head was overdue after three block times and 5 s, counted from when it was sealed. It had used up most of that by the time it was signed and filed.

**Fix.** The time counts from the last step that the replica saw in the making of any block: sealed, signed or filed. Steps that it applies while it is out of touch or catching up do not count.

**Cost.** A ledger that stops in the middle of a block is called overdue up to one block time later. If a single step outlasts the limit, replicas still say so.

**Test.** `an_old_head_is_not_overdue_while_the_next_is_being_made`, on a made-up clock.
