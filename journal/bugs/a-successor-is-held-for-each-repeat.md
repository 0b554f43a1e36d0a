# A successor was held for each repeat of its missing predecessor

**Found by** [tracing a seeded test](../second-reading-of-retired-rules-and-handoffs.md) that failed under new duties, in about one seed of five.

**Cause.** A successor waits half a second for its predecessor, and without limit while the gateway holds that. But the predecessor may be held only because its own is missing, and each repeat of it got a new half second. The successor's connection waited behind it all that time.

**Fix.** It waits beyond its half second only for a predecessor that waits for send window, which is sure to go on.

**Test.** `a_successor_holds_up_its_connection_for_half_a_second_at_most` was expected to fail, and passes its 24 seeds now. Other changes moved its draws in the same step.
