# Repeats of appeals pass the budget

**Found by** a model, while it designed [signed appeals](../signed-appeals.md).

**Cause.** A submission whose transaction was in flight skipped the budget. If that had come with an appeal, the submission took its place, and the gateway signed for it.
So a liar could appeal junk, send it as a stranger too while a lying leader held it back, and spend 64 KiB a second of every gateway's balance.

**Fix.** Such a submission goes through the budget. If that does not cover it, it gets no answer: the transaction may still be ordered, so a refusal would be untrue. Its sender times out, and a repeat then finds it in the log.

**Test.** `a_stranger_gets_no_more_than_the_allowance_by_repeating_what_was_appealed`. Without the fix the gateway signed for five of five transactions, where its allowance covers one.
