# A liar diluted the claims of a newcomer's users

**Found by** the tester `claims`, a model.

**How it showed.** A user got a signed promise through a gateway that was ready, and whose first epoch had not begun. The gateway claimed, and so did the liar, for 36,000 promises to itself. The user got a tenth of its due.

**Cause.** The ledger looked for the claims' signer only in the promise's epoch, and otherwise took them for a stranger's.

**Fix.** It looks in every epoch that can have been published by then. Taking any registered key was dropped on paper: in a late window, one stake could get some ninety groups by replacing its key.
The ledger's leader decides this before the entry is stored, so every version has the fix once that runs it.

**Cost.** While a key is being replaced, its stake has two groups.

**Tests.** `a_newcomer_has_places_for_the_slots_in_which_it_can_have_served_users` in `crates/inbox/tests/ledger/slashing.rs`, and the case of this file's name.
