# One leaver could make a waiting chain unrecoverable

**Found by** the second independent test of the operator's tools. The second test of the core met it with a joiner. Models ran both.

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

## The third fix trusted a ledger that had seen no batch

It doubted nobody until one of its own blocks had had a batch. So a leaver was still let go if the chain was upgraded during its wait, or had never settled. An independent test, which a model ran,
showed both (`leaver-let-go-after-an-upgrade-during-a-wait`). And on a running chain the dead stayed live until each had missed a turn, so an order given just after their death still counted them.

The fourth fix is in `crates/inbox/src/doubt.rs`, under a new, appended `Seal`.

- **One rule says whether the log moves and who is in doubt.** A ledger that knows of no batch counts its wait from the genesis.
- **Signatures have dates.** An opening dates its leader's. Any other gets the first slot of its batch, which can only be too early. So the very first batches of a late chain show who is at work, and its joiners need not wait.
- **A change needs a quorum of the new set that has signed since it was asked for.** That holds for joiners, for leavers, and for a leaver that has missed a turn, which may be alive and needed.

Dropped on paper: doubting everybody up to the first block with a batch, which delays a late chain's joiners by an epoch; and doubting everybody at each order, with which one gateway could freeze the set by ordering again and again.
At first I dated openings by their batch too. The late chain's test then passed on genesis 3 and failed on genesis 4, whose leaders come in another order.

## The fourth fix dated a swap by the leaver alone

An independent test of this fix, which a model ran, suspected it. In a set of eight, a leaver that has missed a turn gives its place to a joiner. If the leave was old, the swap counted gateways that had died before the joiner registered.
With two of them dead and a silent joiner, the new set had five up and a quorum of six, where the old one had six with the leaver. A swap is dated by the later of its two orders. No release has stored the earlier rule, which was changed in place.
`a_swap_for_an_old_leaver_counts_nobody_who_died_before_the_joiner_asked` was seen to fail without that. It was not run on real processes.

## What stays

Gateways that die **after** a change was ordered count against the new set. A set of 10 bears three deaths, and once one has left it bears two. No rule can prevent that. An epoch is published five minutes ahead and never changes, and up to that
block the ledger sees the same in a run where three die a second later as in one where nobody does. It would have to refuse every change that lowers the margin, which is nearly every leave. The chain then waits for one of the dead.

## Cost

Nobody joins, leaves or is dropped while nothing settles. While batches come over a block and 3 slots apart, the set only loses its slashed and absent members.
An order in the last block or two before an epoch waits for the next. A large set grows more slowly, since a certificate shows only the fastest quorum. The ledger's snapshot has version 4, and replicas of earlier programs do not take part with these.

## Tests

`the_set_stays_as_it_is_while_the_chain_waits_and_changes_once_it_runs`, seen to fail with the old seal, and `no_leaver_goes_on_the_signatures_from_before_a_wait`, seen to fail with the first fix alone.
`gateways_join_while_the_log_trails_the_ledgers_clock_steadily` was seen to fail with the second. `evidence_lasts_a_day_of_blocks_and_a_record_outlasts_it` relied on a liar being dropped from a chain
that stood still. It runs the chain for 16 slots more, and asserts the same.

`one-leaver-makes-a-waiting-chain-unrecoverable` and `unreachable-gateway-rejoins-a-waiting-chain-and-blocks-it` are right, with and without `--control`.

The fourth fix has `no_change_counts_the_dead_of_a_wait_that_began_before_an_upgrade_or_before_any_batch`, `no_change_counts_those_that_died_just_before_it_was_asked_for` and
`a_leaver_that_has_missed_a_turn_stays_while_the_quorum_needs_it`, all seen to fail with the seal before it. `leavers_stay_while_the_rest_would_have_too_few_slots_to_run` relied on 24 joiners entering in one epoch. It gives them two, asserts that all are in, and then asserts the same.

With it, `leaver-let-go-after-an-upgrade-during-a-wait`, `leaver-let-go-right-after-a-sign-off-stops-the-chain`, `leaver-let-go-in-a-wait-when-the-ledgers-clock-is-behind` and
`nobody-joins-or-leaves-while-the-ledgers-clock-is-ahead` are right, in one run each at a load of about 150 on 32 cores.
