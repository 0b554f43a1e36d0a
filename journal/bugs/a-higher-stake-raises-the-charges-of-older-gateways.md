# A higher stake raised the charges of older gateways

**Found by** the tester `claims`, a model.

**How it showed.** After a tenfold rise of `stake`, five founders paid a tenth of a founder's stake for one lost promise.

**Cause.** A charge took its rate and its pool from the stake that newcomers need.

**Fix.** For slots of version 6 it takes no more than the least that a listed witness has staked. Charges are in each block's state, so version 5 stays as it was.

**Cost.** Such a charge pays victims at the old rate, as the slashing of one of those witnesses would.

**Tests.** `a_higher_stake_does_not_raise_what_older_gateways_are_charged` in `crates/inbox/tests/ledger/votes.rs`, and the case of this file's name.
