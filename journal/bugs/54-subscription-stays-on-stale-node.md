# Bug 54: a settled subscription stayed on a node that had lost the ledger

**Found by** the independent tests of the clients and of the public interface, which models ran.

**How it showed.** One node kept saying `idle` and `ready`, while the other in the list had the entries. The Rust client printed nothing.

**Cause.** It took one node's word that there was nothing new. A liar could hold any level that way, or hide a rewind.

**Fix.** Every 3 s the subscription looks whether it has got further, and whether more has become final. If not, it asks another node in the
background, each in turn, and moves there if that one proves that there is more. Asking for proof keeps a liar from drawing readers to itself. The
TypeScript client changes its node after each quiet second, and did not have this bug.

**Cost.** On a quiet chain, one to three small calls every 3 s.

**Test.** `api::a_subscription_leaves_a_node_that_is_ready_and_has_nothing_new`, at each level. I saw it fail before the fix.

**Case.** `testing/cases/reading/log-follow-settled-hangs-on-a-node-without-the-ledger` passes, with and without `--control`.
