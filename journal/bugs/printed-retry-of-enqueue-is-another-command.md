# The retry that `enqueue` printed was another command

**Found by** the tester `money`, a model.

**How it showed.** A payload began with a dash, so it stood after `--`. After an interrupt, the printed command was a usage error. Without the refused argument it would have deposited again.

**Cause.** The retry was the typed words with `--order ID` at their end. Typed words do not fix an order in other ways either: bytes that are no UTF-8 were replaced, a file can change, a pipe is empty the second time,
and `gateway register` takes its default stake from the ledger. The retry then failed for good, or ran with other details if the first try had never arrived.

**Fix.** A retry spells out what it signs. `enqueue` prints its payload in hex, and `gateway register` its stake. Options go before any `--`.

**Cost.** None.

**Tests.** `the_retry_that_enqueue_prints_finishes_the_same_deposit` in `crates/tidewater/tests/cluster/orders.rs`, and the case of this file's name.
