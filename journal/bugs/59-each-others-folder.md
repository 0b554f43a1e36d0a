# A gateway and a replica ran on each other's folder

**Found by** the independent test of the operator's tools, which a model ran.

## How it showed

With their data folders swapped, both said ready and wrote into the other's folder. The gateway's own folder thus became an old copy
(`testing/cases/backups/gateway-and-replica-start-on-each-others-folder`).

## Cause

Each checked the owner of its own kind of journal only, and took a folder without one for empty.

## Fix

`run` and `init` first list the folder, for every role, and refuse one that has only the other kind's journal. They write nothing to it.

The report suggested refusing any folder with the other kind's journal. That would lock out whoever made this slip on an earlier release and undid it,
since both folders then hold both kinds. Such a folder opens, and each journal's own check of its owner applies.

## Cost

Two listings of the folder at each start. No format changes.

## Tests

`a_gateway_and_a_replica_refuse_each_others_folder`, in `crates/tidewater/tests/cluster/hosts.rs`, seen to fail on the program before the fix. It covers
`init` and a folder with both kinds too. The case passes with and without `--control`.
