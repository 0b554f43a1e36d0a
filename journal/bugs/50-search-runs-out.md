# A follower's search for parents ran out for good

**Found by** the independent test of storage, which a model ran.

## How it showed

With 20 gateways, a follower had none of its five parents after a cut of 15 s, until it was restarted. It lagged 420 ms in place of 60
(`testing/cases/network/follower-has-no-parents-after-network-cut`).

## Cause

A search passes over the last six nodes that it has asked, and that list moves only when it asks somebody. With 20 to 34 gateways a stripe has six or
fewer, so the list came to hold them all.

## Fix

A search that has slowed down and has nobody left asks any gateway of its stripe again. That also moves leads and known followers off the list.

The report suggested forgetting the oldest entry. But the same list decides whose acceptance is still wanted, so that could turn down an answer that
is on its way.

## Cost

A follower that finds no place sends two small messages a second for each stripe, as it did with other numbers of gateways.

## Tests

`a_search_goes_on_after_it_has_asked_every_gateway_of_its_stripe`, with 8 to 64 gateways, in `crates/relay/src/tests/trees.rs`, seen to fail without
the fix.
The case passes with and without `--control`.
