# A repeated `join --stake` failed once the stake had been raised

**Found by** a tester of 0.4.0, a model, as a lead with no case.

**How it showed.** A gateway had registered. After a quorum had raised the stake, the same command said that the stake was too small, as if nothing had been paid.

**Cause.** `join` compared the stake before it looked for its own registration.

**Fix.** It looks first.

**Cost.** A `join` with too small a stake now leaves a folder with a key, like one that lacks money.

**Test.** `a_join_can_be_repeated_after_the_stake_has_been_raised` in `crates/tidewater/tests/cluster/joining.rs`.
