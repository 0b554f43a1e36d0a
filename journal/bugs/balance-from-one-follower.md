# A TypeScript client with a fast clock got no balance from a follower

**Found by** the work on [E33](e33-old-evidence.md), by a model, whose fix caused it.

**Cause.** The client tells its own fast clock from a node that replays the past by having an empty transaction saved. A follower takes none.

**Fix.** If its only node says `not_a_gateway`, the client offers that transaction to the gateways of the signed epoch in which the block ends. It names no account.

**Cost.** The client calls addresses that it was not given. If it can reach no gateway, `balance` still throws: through reads alone the two runs are the same.

**Test.** "a client of one follower has the gateways tell its fast clock from a replay". It replaces the test that was expected to fail, whose follower had no gateway beside it, and also requires that a replay is refused.
