# One leaver could make a waiting chain unrecoverable

**Found by** the second independent test of the operator's tools, its find 1. The second test of the core met it with a joiner, its find 3. Models ran both.

## How it showed

Three of ten gateways died, and the chain waited for a sign-off. One healthy operator ordered `leave`, and kept its node running. All seven then signed off, and nothing was ever saved again.

## Cause

The ledger learns who lives from batches. With none coming it still took the dead for live, let the leaver go, and published sets of nine with six alive and a quorum of seven.
A takeover needs a quorum of every epoch that it crosses, and epochs never change.

## Fix

The set stays as it is if the block has no batch and the inbox's tip is over 3 slots old. Slashed and absent members stay too, since any of them may be a vote that the quorum needs.
New addresses are still published.

Either condition alone was not enough, by reasoning. With blocks shorter than a slot, half the blocks of a running chain have no batch, and each epoch could fall in one of those. And on a slow line the tip is always old,
so the set would never change.

## The first fix only put the stop off

An independent test of that fix, which a model ran, watched the chain after the sign-off. The first batch let the set change again, and a gap of over 32 slots counts as no missed turn. So the
dead were still live, and the leaver went within 10 s. The first case had stopped looking at the first saved transaction, and so had I.

Now a wait puts every gateway in doubt, and one that is in doubt does not count as live until a later batch has its signature. The first batch after a wait can hold the dead's last votes, and its summary does not date them. So the doubt is renewed
at each block that comes over a block and 3 slots after the last with a batch, or whose batches span more than that. I first meant to clear `seen`. But that is in the signed state, which would then change for no reason that a reader can see. The doubt is at the end of the snapshot.

A chain that has never settled has no old batch to mistrust, and takes its founders for live as before. Doubting them delayed the first joiners of a late start by an epoch, which a test caught.

## The second fix froze a healthy set

It took an old tip for a wait, though I had rejected that very test above. The next independent test, which a model ran, set the replicas' clocks 12 s ahead: every block had a batch, and nobody could join or leave.
A wait is now measured by one clock alone, or by the log alone.

## What stays

**Open:** the third fix doubts nobody until one of its own blocks has had a batch. So a leaver is still let go if the chain was upgraded during its wait, or has never settled. An independent test, which a model ran,
showed both (`leaver-let-go-after-an-upgrade-during-a-wait`). Not tried yet: doubt everybody until that first block, and find another way to let a late chain's first joiners in.

A change that is published before the ledger can know of the fault still stands. That is so for up to 3 slots or one block after the last batch, or longer if the chain ran ahead of the clock. It is the same as a gateway
that left just before the others died: the published set has no quorum, and the chain waits for one of the dead.

## Cost

Nobody joins, leaves or is dropped while nothing settles. While batches come over a block and 3 slots apart, the set only loses its slashed, absent and dead leaving members. The rule belongs to the appended `Seal` of [the small zones](bug-07-small-zones-witness-every-slot.md).

## Tests

`the_set_stays_as_it_is_while_the_chain_waits_and_changes_once_it_runs`, seen to fail with the old seal, and `no_leaver_goes_on_the_signatures_from_before_a_wait`, seen to fail with the first fix alone.
`gateways_join_while_the_log_trails_the_ledgers_clock_steadily` was seen to fail with the second. `evidence_lasts_a_day_of_blocks_and_a_record_outlasts_it` relied on a liar being dropped from a chain
that stood still. It runs the chain for 16 slots more, and asserts the same.

`one-leaver-makes-a-waiting-chain-unrecoverable` and `unreachable-gateway-rejoins-a-waiting-chain-and-blocks-it` are right, with and without `--control`.
