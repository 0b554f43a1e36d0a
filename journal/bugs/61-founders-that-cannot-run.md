# `genesis` accepted founders that cannot run

**Found by** the independent test of the operator's tools, which a model ran.

## How it showed

It wrote a file for one or two replicas, two nodes at one address, a replica at 0.0.0.0, and one key for a replica and a gateway
(`testing/cases/operating/genesis-accepts-founders-that-cannot-run`). A genesis cannot be mended once its chain has begun.

## Cause

The command relied on `Genesis::validate`, which holds only what every reader of every stored genesis needs.

## Fix

`founders::check` refuses a shared key, a shared address however it is spelt, and an address or API host that is unspecified, multicast or broadcast.
It names the nodes. `genesis`, `describe` and `cluster new` call it, and `genesis` also wants three replicas.

The checks are not in `Genesis::validate`, where they would shut running chains out of their own files. So a slip made by editing the file afterwards
is not caught. A replica and a gateway may share a host and port, since one is TCP and the other UDP. `devnet` and `cluster new` still take
`--ledger-replicas 1`, which runs. Names are not resolved, so two names of one machine pass.

## Cost

A script that gives `genesis` fewer than three replicas must add some. The test `operators_found_a_chain_and_another_joins_moves_and_leaves` had one,
against the manual, and has three.

## Tests

`a_genesis_refuses_founders_that_cannot_run`, in `crates/tidewater/tests/cluster/typing.rs`, seen to fail on the released program. It also opens an
existing file with a shared address. The case passes with and without `--control`.
