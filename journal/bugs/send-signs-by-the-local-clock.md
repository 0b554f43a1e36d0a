# `send` signs by a wrong clock after a pause of its gateway

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** The user's clock was an hour fast, and its only gateway paused for 5 s. The payment left with an expiry 1,814 slots ahead. Anyone could have had it ordered an hour later, and `outcome` could not settle it before then.

**Cause.** After one round with no answer, the Rust client took its own clock.

**Fix.** It asks again until its timeout, and then signs nothing, as TypeScript does. It fails at once if it can connect to no node.
The first version of the fix lacked that, so a send to a dead node took a minute to fail.

**Cost.** `Client::sign` needs a node. To sign offline, use `Transaction::sign` with an expiry.

**Test.** `failover::nothing_is_signed_by_the_local_clock_alone` failed before the fix. The case `send-signs-by-a-wrong-clock-after-a-pause-of-its-gateway` came out right.
