# R10: finality pauses in an early slot

**Found by** a design review by reading, which a model did.

**How it showed.** A unit test bears it out; it was not run on real processes. With two of eight down and one restarted in a slot that had started early, five could vote, and the slot was left to run for up to 32 s.

**Cause.** Such a slot is ended when restarted gateways leave no quorum. That counted only the restarted, and took all the others for voters, the dead too.

**Fix.** It counts those that are up and can vote. **Cost.** One takeover in that case.

**The first fix caused a worse bug.** An independent tester, a model, showed it on real processes: with a bare quorum up, one gateway that came back on an empty disk got the slot ended,
and the takeover then lacked its seal and waited for a sign-off. The release went on saving and handed over cleanly. So a slot is ended for restarted gateways only if the presences show that a takeover
can pass it. `a_slot_is_not_ended_for_a_gateway_without_whose_record_no_takeover_can_pass_it` was seen to fail before that.

**Test.** `an_early_slot_is_ended_for_one_restarted_gateway_if_the_others_that_are_up_are_no_quorum`. It was seen to fail without the fix.

`testing/cases/sign-offs/one-empty-disk-in-an-early-slot-needs-a-sign-off` is right with and without `--control`.
