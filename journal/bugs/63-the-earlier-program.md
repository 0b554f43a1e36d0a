# A new `cluster run` started the old program

**Found by** the independent test of the operator's tools, which a model ran.

## How it showed

A new release, unpacked beside the old one, started nodes of the old release and printed "Ready." (`testing/cases/upgrades/cluster-run-starts-the-earlier-program`).

## Cause

It ran the commands in `cluster.json`, which name the program that laid the chain out. Only `devnet` replaced them.

## Fix

The supervisor that both share always starts its own program. The commands in `cluster.json` remain for scripts. A warning, the report's other
suggestion, would have left the upgrade undone.

## Cost

`cluster run` does not follow `cluster new --program`, nor a command that was edited in `cluster.json`.

## Tests

`a_host_runs_its_nodes_with_its_own_program_and_only_once`, in `crates/tidewater/tests/cluster/hosts.rs`, seen to fail on the program before the fix. The
case passes with and without `--control`. It ran with the program of 7de8819 as the earlier one.
