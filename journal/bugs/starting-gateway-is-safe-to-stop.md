# A starting gateway said that it was safe to stop

**Found by** the tester `operators`, a model (N4.3).

**How it showed.** After a power cut, five gateways that waited for a sixth said `safe_to_stop: true`. Nobody had asked them to stop.

**Cause.** A gateway without a voter gave true, so that a stop would not wait for a handover.

**Fix.** It has to be stopping first.

**Test.** `the_chain_goes_on_without_all_that_it_can_spare_…` has starting gateways, and asserts that none says so unasked.
