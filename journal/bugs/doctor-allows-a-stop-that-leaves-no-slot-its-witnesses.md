# `doctor` allowed a stop that left no slot its witnesses

**Found by** the tester `t-ops`, a model.

**How it showed.** Of zones of 6, 4, 3 and 3 gateways, five in the small ones were down. `doctor` said `ok` to the sixth, whose stop halted the chain with a quorum up.

**Cause.** It counted only the quorum. The two large zones never have over six seats together, and a slot needs seven.

**Fix.** It goes through the duties of each known epoch without its own gateway. The line is `ok` only if no more than 16 slots in a row cannot run. The manual now goes by that word.

[Later](status-overstates-how-many-gateways-may-stop.md) the gateways took this check over.

**Tests.** `a_quorum_in_two_capped_zones_runs_no_slot` in `crates/rules/src/margin/tests.rs`, and the case of this file's name.
