# Four liars that are no witnesses hide a slot

**Found by** reading the safety argument: any two quorums share only four gateways.

**How it showed.** Thirteen of 22 gateways ran a slot and saved a transaction. Four of them, with no duty in it, came back on older snapshots and joined the other nine. Those passed over the slot, and another entry settled at the promise's index.

**Cause.** A quorum let a slot run, and a quorum's denial let the next leader do without its witnesses. The model check found the same hole in clean handoffs and in benches.

**Fix.** From version 6, each of the two takes two thirds of the gateways, or a quorum and the ledger. [The decision](../four-liars.md) has the design, and why some bound must remain. It is 13 liars of 64. Slots under older versions keep the bug.

**Cost.** Handoffs stop while over a third of the gateways and the ledger are out together. A takeover waits for 43 votes of 64, where it took 34. With fewer up, it waits 50 ms and then for four calls to the ledger.

**Tests.** `liars_that_are_no_witnesses_hide_no_slot` and its neighbours in `testing/sim/tests/takeover/wide.rs`, and `four_liars_without_a_duty_hide_a_slot_only_under_older_rules`. Both show the loss under version 5.
The first replaces an expected failure of that name, which asked only whether the opening was valid. It still is, but no witness signs for it, as `crates/safety/src/listed/tests.rs` checks. The case is `four-liars-without-a-duty-hide-a-slot`.

**Wrong guess.** The case first passed on the unfixed program. The first side had probably posted its slot to the ledger, which exposes the snapshots. The case now gives the turns to post to the second side.
