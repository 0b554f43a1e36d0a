# E37, E38: two tests on real processes that had been loosened

**Found by** a reading of the checks against their history, which a model did.

## E37: a moved gateway could miss three turns

`operators_found_a_chain_and_another_joins_moves_and_leaves` once waited 90 s in vain for the moved gateway to lead. With epochs of two slots the draw gives one of nine gateways no turn in that time once in 280 runs, so that test was wrong.
Its replacement let the gateway miss three of its own turns, and would have passed if a move always cost the first three.

The test demands the first turn from the second slot after the moved gateway is ready. A machine that stands still for 100 ms rightly costs a turn, so a miss leads to another move, up to four, and each is judged by its own first turn. One that always costs a turn fails all four, but one that does so half of the time would mostly pass.

The product needed no change: the test passed on a busy machine. No variant of the product that passes a moved gateway over was built to see it fail.

## E38: the victim's test raced with a timer, and signed off by force

Six of ten gateways must save one transaction in the 2.4 s before they miss their quorum. If they do not, for whatever reason, the test starts again with a new cluster, up to four times. Nothing is asserted before that point but that nodes get ready.

It signs off without `--yes` again. The one refusal that it accepts is that of a gateway which does not yet say that it waits, and it asks that one again.

## The chosen seeds of W13

The tests with 25 of 64 gateways dead use chosen seeds and times, because others kill five witnesses of a running slot. That wait is E10, which has its own case. `a_repeated_takeover_arms_no_slot_…` names the dead that its first seeds drew, so it is the same test.
The hog's least rate is a speed, and is asserted in virtual time. The third liar's test shows a limit and no promise, so more seeds do not weaken it.

`gateways_keep_up_while_25_of_64_die` then failed on seed 1, with "only 4 witnesses of slot 4". It looked as if a slot had been armed 1.6 s after its witnesses' death. But the cluster gets ready a slot sooner than it did,
so the same 25 died in slot 4 and not in slot 5, and six of them witness slot 4. A later change to the start moved seeds 1 and 7 again. Their warm-ups are longer by as much, which gives the faults as they were, and the test asserts the slot of each.
