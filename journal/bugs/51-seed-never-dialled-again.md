# Followers never dialled their seed again

**Found by** the independent test of storage, which a model ran.

## How it showed

Two followers reached the network only through a seed, which was down for 20 s. They stayed unready after it was back
(`testing/cases/network/followers-never-return-to-restarted-seed`).

## Cause

A seed was tried again only while the sample was empty, and each of the two still had the other.

## Fix

A follower that lacks a parent, or has no gateway in its sample, greets its absent seeds in turn, one every 2 s. Having peers is no evidence of being
connected.

## Cost

One greeting every 2 s from such a follower. Others send nothing more.

## Tests

`a_follower_without_parents_greets_its_seed_again_though_it_has_other_peers`, in `crates/relay/src/tests/trees.rs`, seen to fail without the fix.
The case passes with and without `--control`.
