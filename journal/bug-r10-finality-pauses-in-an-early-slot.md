# R10: finality pauses in an early slot

**Found by** a design review by reading, which a model did.

**How it showed.** A unit test bears it out; it was not run on real processes. With two of eight down and one restarted in a slot that had started early, five could vote, and the slot was left to run for up to 32 s.

**Cause.** Such a slot is ended when restarted gateways leave no quorum. That counted only the restarted, and took all the others for voters, the dead too.

**Fix.** It counts those that are up and can vote. **Cost.** One takeover in that case.

**Test.** `an_early_slot_is_ended_for_one_restarted_gateway_if_the_others_that_are_up_are_no_quorum`. It was seen to fail without the fix.
