# Readers over their limit held all places at the ledger

**Found by** the tester `t-guards`, a model.

**How it showed.** Under a low `client_read_bytes_per_s`, eight addresses sent one batch each. A trusted user's `tw_promise` for an old entry then took 15 s.

**Cause.** A read slept off its client's debt while it held one of the node's eight places at the ledger.

**Fix.** It does so before it takes any place that others share.

**Tests.** `readers_that_wait_for_their_own_rate_hold_no_shared_place` in `crates/api/src/quota/tests.rs`, and the case of this file's name.
