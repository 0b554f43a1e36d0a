# `send` said "cannot reach" for a payment that was saved

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** Past epoch 0, the user's only gateway answered a submission and then stopped. `send` printed "cannot reach", with no id and no
warning, and a second `send` paid twice. The release has it too, and [bug 16's fix](16-refused-but-ordered.md) missed it.

**Cause.** Checking the promise takes a second call, for its epoch. That call's `Unreachable` was taken for the submission's own, which means that the
bytes never left. The tests of submissions all ran in epoch 0, which needs no such call.

**Fix.** A promise that cannot be checked counts as an unusable answer. The client keeps trying until its timeout, and then reports the outcome as unknown,
with the id and the expiry.

**Elsewhere.** By reading only: TypeScript turns every failed round after signing into `UnconfirmedError`, whatever the nodes' errors were, and
an order's command prints its retry for every failure to get an answer. Neither concludes anything from a failed connection.

**Cost.** Such a `send` takes its whole timeout.

**Test.** `api::a_gateway_that_stops_before_its_promise_is_checked_leaves_the_outcome_unknown`. I saw it fail with `Unreachable` before the fix.

**Case.** `testing/cases/clients/send-says-cannot-reach-but-is-ordered` passes, with and without `--control`, in one run of each.
