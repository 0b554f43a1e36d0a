# Bug 58: after a suspension, `send` was refused for 31 s

**Found by** the independent test of the public interface, which a model ran.

**How it showed.** Every wall clock leapt 20 minutes ahead. The chain ran on by its old time, as it should, and refused each transaction as
too far ahead.

**Cause.** When a node's log disagreed with the user's clock, both clients took the later of the node's log and its wall clock.

**Fix.** A ready node's opinion is its running slot. Its clock counts only if it is not ready, or the log has not begun. That opinion still needs a
second, as before.

**Cost.** One more status call while the clocks disagree with the chain.

**Tests.** `api::a_running_chain_sets_the_expiry_though_every_clock_has_leapt`, and the test of that name in `client.test.ts`. I saw both fail before the fix.

**Case.** `testing/cases/clients/send-refused-for-30-s-after-a-suspension` passes, with and without `--control`. `testing/cases/clients/fast-clock-breaks-send` still passes.
