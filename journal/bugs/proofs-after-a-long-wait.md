# After a long wait, nobody answered for a lost promise

**Found by** an independent test of the operator's tools, in three finds, which a model ran.

## How it showed

- Gateways came back on old backups after a wait of some 17 minutes. `tw_claim` said that the evidence spans too many epochs.
- After 70 minutes it said that nobody was slashed, for ever.
- On a chain of genesis 1 or 2, a sign-off after over 70 minutes charged nobody, since the lost slot was too old at the moment that it settled.

## Cause

A proof against a seal repeats the takeover's walk, which needs every epoch of the wait. The API fetched at most 8 for one check, the ledger 5, and a gateway's claimant 64.

An old chain takes evidence for as long as its state keeps the slot's epoch, and forgets epochs by their distance from the settled tip. A takeover moves that tip by the whole wait.

## Fix

The three share one bound of 1,024 epochs. Epochs double in length while nothing settles, so no wait comes near it. A proof's takeover is verified before the walk,
so only a true wait makes anyone fetch that many.

For an old chain the ledger also reads from its archive where the log ended 70 minutes of blocks ago, and takes evidence from that slot on. That happens
before Raft, so no stored entry changes its effect. It counts 3,600 blocks at most, which the record of a paid claim outlasts.

## Cost

A check is repeated for each epoch that it lacks: about a hundred times after a day's wait.

## Tests

`a_claim_convicts_old_backups_though_their_takeover_came_many_epochs_later` in `crates/api/tests/api/losses.rs` covers the API's bound. The ledger's own is
covered by `a_proof_is_taken_though_its_takeover_spans_dozens_of_archived_epochs`, which was seen to fail with a bound of 5, and by the case `old-backups-never-slashed-after-a-long-outage`.

The test in `crates/ledger/tests/ledger/late.rs` asserted the third bug: that an old chain refuses a slot of five hours ago which has only just settled. Its replacement
has that evidence taken 60 minutes after the settling block, and refused after 70.

Both tests failed with their fixes taken out. That case, `claim-refused-for-too-many-epochs-after-a-long-wait` and `sign-off-victims-unpaid-on-old-chains-after-a-long-wait` are right, and so are their controls.
