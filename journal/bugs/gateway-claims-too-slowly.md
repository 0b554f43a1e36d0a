# A gateway did not get through its claims in the first window

**Found by** an independent test of a recorded run, which a model ran.

## How it showed

A sign-off lost about 1,000 saved promises of one gateway. It pulled 830 MB from a replica, and had claimed for about half when the window closed.

## Cause

For each lost fragment it asks for the first settled one at or after that position. For a lost tail that is always the same fragment, but a cached page that starts beyond
the position counted only if it had been read at that very position. Each new read also pushed out a page that the next fragment needed.

## Fix

A page that was read at any position up to the wanted one serves. The cache has a fourth page, and drops the one that was used longest ago.

## Cost

2 MiB more memory while a gateway claims.

## Test

`one_page_serves_for_every_fragment_of_a_lost_tail` in `crates/node/src/claiming.rs`.
It failed under the old rule. The case `gateway-claims-too-slowly-for-the-first-window`
is right, and so is its control. A first run of it could not set up, since too few transactions were saved.

Once [answers waited for a sync](e15-promise-leaves-before-its-record.md), the case's eight users got too few promises on a busy disk, in three runs of three. It has 32 users, and the same least number of fragments. One run of that was right.
