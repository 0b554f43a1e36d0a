# Votes to keep undid a change once a gateway had left

**Found by** the tester `runbooks`, a model.

**How it showed.** Seven of nine ordered a higher stake, and six voted `keep`. The change came into force. Then a gateway left, six were a quorum, and the stake went back with no new vote.

**Cause.** `keep` was stored as a vote for the terms in force, and outlasted the order that it was against.

**Fix.** Under version 6, publishing an order drops the votes against it. Votes that build on the order stay. Dropping all would lose half of a second vote that is being cast just then.

Version 5 cannot have this. Each replica counts the votes, so one of 0.4.0 would publish other terms. An operator there takes its vote back by a second `keep`.
Adopting version 6 is safe from it: votes for a lower version than the newest have always been dropped.

**Cost.** None.

**Tests.** `votes_against_an_order_do_not_undo_it_once_the_set_has_shrunk` in `crates/inbox/tests/ledger/votes.rs`, and the case of this file's name.
