# A majority that registers, shows life and stops halts the chain

**Found by** the design of [the membership](../membership.md), which a model did. It is open, and no fix is possible.

**How it shows.** Twelve gateways join eight, work until all are in the set, and stop. The set of 20 needs 12, so nothing becomes final, and nobody is dropped as absent.

**Why it cannot be prevented.** Until they stop, the twelve send just what honest newcomers send. A rule that keeps them under half of the set keeps honest ones there too, and the founders could never be replaced. Slower admission only takes them longer.

**Why it cannot be cured.** Take two runs. In one the twelve have stopped. In the other they are cut off from the eight and from the ledger, and go on by themselves: they are a quorum, and give users saved and final promises. The eight and the ledger see the same in both,
for as long as the cut lasts. Whatever lets the eight go on in the first run, such as an epoch without the twelve, orders other transactions at those indexes in the second, where nobody has lied. That breaks the first and the fourth promise, to gain availability.

A published schedule does end, so the ledger could stop extending it and wait until the twelve can sign nothing more. That does not help: what they made final before its end is still unknown, and would still be lost.

**What stands against it.** Twelve stakes stay locked for as long as the chain waits, since a stake unlocks only after a later set's checkpoint has settled.

**Test.** `a_majority_that_shows_life_and_then_stops_leaves_a_quorum` in `crates/inbox/tests/ledger/membership.rs` is expected to fail.

A second model checked both arguments, and found no hole.
