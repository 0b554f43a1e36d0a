# `owner show` denied the owner after a key was replaced

**Found by** the tester `runbooks`, a model.

**How it showed.** An owner replaced a key that no epoch had yet. For 12 s, `owner show` said that the gateway had no owner.

**Cause.** The command takes an id from the latest block, and asks the leader who owns it now. The order had ended that id, and the leader answered for an unknown id as for one with no owner. `doctor`, `join` and a node's metrics got the same answer.

**Fix.** The leader says that the id is not registered. `owner show` and `owner draft` then wait for the next block. A leader that runs 0.4.0 still gives the old answer.

**Cost.** Those commands can take a block longer.

**Tests.** `an_owner_is_told_only_what_the_ledger_knows_of_the_gateway_that_it_means` in `crates/tidewater/tests/cluster/owners.rs`, and the case of this file's name.
