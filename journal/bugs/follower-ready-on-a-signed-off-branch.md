# A follower stayed ready on a branch that was signed off

**Found by** the recorder, once (K55), and made to repeat by the tester `record`, a model (N4.2).

**How it showed.** A leader, seven witnesses and three followers were cut off. The rest signed the slot off and went on. The followers answered 200 at most looks.

**Cause.** The leader went on saving empty fragments, so the followers' logs grew, and a slot in overtime excuses their age. Only gateways checked that the final log grows.

**Fix.** A follower is not ready once nothing has become final for 3 s. Only a quorum can make a checkpoint, and none does on a branch that is signed off.

**Cost.** Followers are also unready while a whole chain saves without a quorum, as its gateways are. A follower cannot tell the two apart. One that starts on such a branch is ready for up to 3 s.

**Test.** `a_follower_is_not_ready_on_a_branch_that_does_not_become_final`.
