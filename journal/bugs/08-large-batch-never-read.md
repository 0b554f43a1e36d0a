# A node never got past a batch of over 32,768 fragments

**Found by** the independent test of storage, which a model ran.

## How it showed

After a ledger outage of two and a half minutes under small transactions, the backlog settled as one batch with one checkpoint. A node that had to
read it from the ledger stayed where it was, downloaded it again every few seconds, and logged nothing.

## Cause

A node bounds the fragments that no certificate covers, and drops a slot's worth at the bound. A batch from the ledger went in like any peer's
message, with its only certificate last. So its start was dropped before its end was seen.

## Fix

Each page from the ledger is proved by its block, so it goes to the protocol as settled, and from there straight to the journal. The bounds count only
what is not in the journal, which is all that they can drop. Batches that are already stored need nothing else.

Three more ways in which a large batch could hold a node for good went with it. None was seen.

- A batch was written in one turn, and one larger than `max_unsynced_bytes` would have stopped the node at each start. Pages wait for the disk.
- One failed page began the batch anew. A page is asked for again.
- After a restart in the middle of such a batch, each recovered fragment beyond the bound would have cost a pass over all the others.

Capping a batch's fragments was not needed, and would not have helped with stored ones.

## Cost

None in formats. Signatures of a page are checked once, where it was twice. A node still holds a whole batch in memory until its checkpoint.

## Test

`a_settled_batch_becomes_final_though_it_has_more_fragments_than_may_lie_loose` in `crates/protocol/src/chain/tests.rs`.
It failed when settled fragments
were left loose. The case `node-never-gets-past-ledger-batch` is right, and so is its control.

## What is left

A later independent test, which a model ran, found two ways in which a node on a very slow line does not catch up. Both are in the released programs too. At 2 Mbit/s
its peers' answers fill the line and starve the ledger's. At 600 kbit/s a page of 2 MB takes longer than the 20 s that a replica gives an answer.
