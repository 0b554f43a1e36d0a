# `cluster run --init` skipped the guard of `init`

**Found by** the independent test of the operator's tools, which a model ran.

## How it showed

A host was replaced and given its folder from the output of `cluster new` again. `cluster run --init` wrote a journal which said that the key had
never voted, while `init` refused the same folder (`testing/cases/operating/cluster-run-init-accepts-a-gateway-that-has-voted`). No loss was shown.

## Cause

The question to the ledger was part of the `init` command, and `cluster run` and `devnet` called the library function below it.

## Fix

All three call `first_boots::mark`. It checks every node of the host before it marks any, and marks all before any starts. So a refusal leaves nothing
half done, and a host's own replica cannot start the ledger in between. The replicas are asked at once, and once for the whole host.

Reading the two commands side by side showed another guard that only `devnet` had: its lock against a second copy of itself. A second `cluster run`
could take the first one's `/readyz` for its own. Both lock each node's log before they start it.

## Cost

`--init` waits up to 1 s for replicas that do not answer. A host whose gateway first starts after the chain has settled a slot is refused with
`--init`, as with `init`, and starts without it. As before, a ledger that does not answer within that second cannot warn.

## Tests

`a_replaced_host_is_not_initialised_again`, in `crates/tidewater/tests/cluster/hosts.rs`, seen to fail on the program before the fix. The lock is in
`a_host_runs_its_nodes_with_its_own_program_and_only_once`, which on that program fails before it gets there. The case passes with and without
`--control`.
