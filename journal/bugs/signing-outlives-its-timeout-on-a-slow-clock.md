# On a slow clock a Rust signing outlived its timeout, and signed for a slot that had passed

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** The user's clock was 50 minutes slow, and four paused nodes came before the only sound one. `send --timeout 6` took 26 s (`testing/cases/clients/signing-outlives-its-timeout-on-a-slow-clock`).
With eight it took 61 s, and was refused as expired.

**Cause.** With a single opinion on the slot, the signing checks it against a signed epoch. It asked for that with no deadline, from the silent nodes on. And it took the slot as it was when the node had named it.

**Fix.** It asks the node that gave the opinion first, until the timeout or for one more second. An opinion advances with the time since it came.

**Cost.** That node is used next even if it is not ready.

**Tests.** `a_signing_on_a_slow_clock_waits_for_silent_nodes_only_once`, and the expiry in `a_signing_takes_a_status_that_comes_after_its_nodes_turn`. I saw both fail without the fix.
