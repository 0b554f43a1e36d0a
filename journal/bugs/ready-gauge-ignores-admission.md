# The gauge `ready` was 1 while `/readyz` failed

**Found by** a model that reviewed the design.

**How it showed.** By reading: with a failed admission service, the gauge and the check disagreed.

**Cause.** The node worked out the gauge, and the API the check.

**Fix.** The API writes the gauge, from the check's own answer.

**Cost.** `TidewaterNotReady` now fires beside `TidewaterAdmissionFails`.

**Tests.** `crates/tidewater/tests/cluster/admission.rs`.
