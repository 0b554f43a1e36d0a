# SIGTERM to `cluster run` cost a takeover

**Found by** the independent test of the operator's tools, which a model ran.

## How it showed

The host's gateway was leading. It got SIGINT, handed nothing over, and all users waited for a takeover
(`testing/cases/operating/sigterm-to-cluster-run-costs-a-takeover`).

## Cause

The supervisor was written for a devnet, where all nodes stop together, and sent SIGINT whatever it had got.

## Fix

`cluster run` and `devnet` pass SIGTERM on, and wait for the longest `drain_timeout_ms` of their nodes or a second signal. Then they stop what is left
as before.

Passing it on is not enough. A signal to the whole process group, as `timeout` and a shell's `kill %1` send it, would reach a node twice, and the
second ends its handover. So each node has a process group of its own. A service manager that signals every process of a unit still does that, and
needs `KillMode=mixed`.

SIGHUP ended `cluster run`, and the kernel then killed its nodes. It ignores that signal, as a node does.

## Cost

SIGTERM to either command can take as long as `drain_timeout_ms`, 10 s by default. SIGINT is as quick as before. Ctrl-Z does not pause the nodes.

## Tests

`a_host_passes_on_the_signal_that_it_gets`, in `crates/tidewater/tests/cluster/hosts.rs`, seen to fail on the program before the fix. SIGHUP has no test.
The case passes with and without `--control`.
