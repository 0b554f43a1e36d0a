# Declared gas took all of an idle adapter's room

**Found by** the tester `wallets`, a model: `transfers-that-declare-much-gas-shut-other-wallets-out`.

**Cause.** The adapter sends one block's worth at a time, and counted gas as declared. 125 transfers that declared 16 million filled that.

**Fix.** A transaction still needs room for what it declares, as in a block. If half of the room is then taken, the engine tries it at the head, and it gives back all but twice what it used.
The send does not wait for that. Counting only plain transfers as cheap would have left the same to any contract call.

**Cost.** A transaction can use far more in its place than at the head. Enough of those can overfill a slot, whose last entries are then skipped.

**Test.** `room_goes_by_the_gas_that_is_used`, with transfers, calls that revert, and calls that burn all. It fails with the trial taken out.

**Since replaced.** That cost [showed in plain use](trial-runs-overfill-a-block.md). For a while only transfers counted as cheap.

**Third try.** Trials are back, now that the pool [sends what is skipped again](ethereum-hash-that-never-runs.md). None is made for a recipient that a deployment or a
delegation under way may give its first code. A sixteenth of the declared gas always counts, so wrong trials put at most about nine blocks' worth into one slot.
Those cost the slot's last entries their promised places, and not their runs. `code_needs_room_only_for_the_gas_that_it_uses` passes, and `kept.test.ts` has wrong trials.

**That bound held only for one slot,** as the tester `b-evm`, a model, showed with `calls-with-wrong-trials-get-hashes-and-never-run`: 285 of 600 were dropped. Now no trial
is made while a skipped transaction is kept (`no_trial_counts_after_an_overfilled_block`), and one that only lacks room gets its 30 blocks anew.
