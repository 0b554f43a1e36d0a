# A transaction whose promise answered a repeat was not ordered again when its fragment lost

**Found by** a second independent check of clients' records, which a model ran.

**How it showed.** Gateway A took a transaction and died. The same bytes went to B, which answered with a saved promise from its log. A sign-off
lost that fragment. B had its other lost transaction ordered again, and this one expired.

**Cause.** A gateway that found a repeat in its log gave the index and dropped the bytes, so its outbox had nothing to recover.

**Fix.** If the fragment is not final, the transaction joins the outbox as saved in it. Repeats cost their sender nothing, so the outbox keeps one copy
for them all.

The finder also read that [a restarted gateway does not resend](restart-forgets-lost-transactions.md) the lost transactions that it has promised.

**Cost.** A repeat's bytes are held until its fragment is final.

**Test.** `protocol::a_repeat_that_was_answered_from_the_log_goes_to_the_next_leader_once_if_its_fragment_loses`. I saw it fail before the fix.

**Case.** `testing/cases/saving/lost-transaction-not-ordered-again-after-a-failover` passes, with and without `--control`.
