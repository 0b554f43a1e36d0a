# Repeated and stale batches had their signatures checked

**Found by** a model's review of the design.

**How it showed.** A slow gateway on duty gets a batch again from the second hub, from the leader and from the batch's own gateway. It checked each copy, so lateness made more work for the late.
Its queue of up to 96 MiB was also checked to the end after its slot was over.

**Cause.** Signatures are checked on other threads, before the protocol sees a message. Only a gateway's own users' transactions were remembered as valid.

**Fix.** That memory now takes every transaction that has passed, and is four times as large. Equal batches in one round are checked once. A batch for a slot before the node's last saved fragment is dropped unchecked, and counted as `stale`.
Two threads that meet the same batch at the same moment still both check it.

**Tests.** `a_transaction_that_comes_again_is_not_checked_again_unless_its_batch_failed` fails without the memory. `only_batches_of_past_slots_are_dropped_unchecked` holds the rule for stale ones; no test shows its call.
