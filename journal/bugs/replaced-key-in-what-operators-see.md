# A replaced key hid its owner's last order, and stayed in `rules show`

**Found by** a tester of 0.4.0, a model, as a lead with no case. The second part was a known issue.

**How it showed.** The old key changed its address, and `owner show` gave that as the stake's last order. And `rules show` named the gateway twice for ten minutes after its old node could be stopped.

**Cause.** Both treated a replaced key like the one that has the stake.

**Fix.** Only the stake's own key is noted. A replaced key is listed until its last duty has settled, since a higher version waits for it up to then. No block has either, so every version gets the fix.

**Cost.** A replaced key's change of address raises no alert.

**Tests.** `a_replaced_key_does_not_hide_the_owners_last_order` and `a_replaced_key_is_listed_among_the_nodes_only_while_it_has_duties` in `crates/inbox/tests/ledger/retiring.rs`.
