# A victim's own claim did not convict the leader that had lied to it

**Found by** an independent test of a recorded run, which a model ran.

## How it showed

A leader gave its own user a promise that conflicted with its closing. Ninety seconds later, `tw_claim` said for ever that nobody was slashed: on every
node if the chain had been idle, and otherwise on any node that had pruned the slot.

## Cause

The API looked for the rival only near the last entry of its own store, and in the winner's fragment, which at a handoff lies in a later slot. The gateways'
claimant asked the ledger for the right three fragments, but here the gateway was the liar.

## Fix

Both use one search, `Scene`, which names the settled fragments that it wants: the one at the promise's position, the next opening, and the fragment that this builds on.

The first fix took that last one only from a clean handoff, as the claimant always had. A second independent test, which a model ran, showed a liar getting away with a fork
just past where a takeover had ended its slot. A takeover's parent is found among its floors and reports, by its hash.

## Cost

A claim that finds no stake reads up to three pages from the ledger, where it read one for a saved promise and none for a signed one.

## Test

`a_claim_convicts_a_lying_leader_at_a_node_that_does_not_hold_its_slot` in `crates/api/tests/api/losses.rs`.
It failed with only the winner as a rival. The case `liar-never-slashed-on-its-victims-late-claim` is right, and so is its control.

`a_claim_convicts_a_leader_whose_lie_forks_from_where_a_takeover_has_ended_its_slot` failed before the second fix.
Its case, `liar-never-slashed-for-a-fork-at-a-takeover`, is right, and so is the control.
