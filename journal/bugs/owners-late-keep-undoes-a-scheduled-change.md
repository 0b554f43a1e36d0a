# Owners' late votes to keep undid a scheduled change

**Found by** the tester `runbooks`, a model.

**How it showed.** Six owners drafted `keep` against an order, and submitted after it had been scheduled. The ledger ordered the old terms again.

**Cause.** A vote held only terms, and what those mean depends on when they arrive. Any vote that was drafted before another order undid that order in the same way, and so could the printed retry of `rules keep`.

**Fix.** A vote names the terms that it starts from, and the block of the order that it would call off (`crates/inbox/src/vote.rs`). `owner sign` shows both, and the ledger refuses the vote if either has changed.
A vote that has got its way is accepted, so that the last voters see no error. A printed retry holds the whole vote.

Naming the state by one number was dropped on paper. The number would rise when an order is published, and spoil the votes that build on that order.

Replicas of 0.4.0 cannot read the new entry, so a chain of version 5 takes only the old one. There the order's file says what was meant, and `owner submit` makes the ledger's check before it sends.
A block can still come between that check and the vote. It would take a quorum of votes in that moment to undo a change. Under version 6 the leader refuses the old form.

**Cost.** The offline machine needs the new program to sign a vote. A vote that was signed under version 5 has to be made anew once version 6 is published.

**Tests.** `crates/inbox/tests/ledger/votes.rs`, `an_owners_vote_from_before_a_change_does_not_undo_it` in `crates/tidewater/tests/cluster/owners.rs` for both versions, and the case of this file's name.
