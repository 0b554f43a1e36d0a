# `cluster run` ended its host's nodes when its output had closed

**Found by** the independent test of the operator's tools, which a model ran.

## How it showed

An operator started `cluster run` on one host and closed the terminal, which the command outlives on purpose. When the other hosts came up,
it aborted, and its nodes were killed with it. No log said why (`testing/cases/operating/cluster-run-stops-its-host-once-ready-if-its-terminal-closed`).

## Cause

`println!` panics if it cannot write, and the release build aborts on a panic. The line "Ready." can come hours after the start.
The earlier fix for hang-ups had made the reports of ended nodes safe, and missed this line.

## Fix

`cluster run` and `devnet` print through `announce`, which drops what it cannot write. The same mistake was in `main`: with a closed
standard error, any command that failed aborted in place of giving its exit status, which a supervisor goes by. The other commands' output is their result,
and they hold no nodes, so they are left as they are.

## Tests

`a_host_whose_output_has_closed_runs_its_nodes_and_ends_with_its_own_status`, in `crates/tidewater/tests/cluster/hosts.rs`, seen to fail before the fix.
It uses a closed pipe, and the case a closed terminal.
