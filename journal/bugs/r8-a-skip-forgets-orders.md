# R8: skipping ahead forgets a drain, a sign-off and the peer sample

**Found by** a design review by reading, which a model did.

**How it showed.** A test of the node's core bears it out; it was not run on real processes. A gateway that was stopping would take duties again, and a sign-off that it held only in memory was gone.

**Cause.** A node that is far behind builds a new state machine from a settled checkpoint. These inputs are given only once.

**Fix.** The driver notes them, with a stalled disk, and gives them to the new machine. **Cost.** None.

**What is left.** Submissions that were waiting in the old machine get no answer from the new one. They end as `unknown` at their timeout, which is true.

**Test.** `a_skip_ahead_forgets_no_drain_sign_off_or_stalled_disk`, seen to fail without the fix.
