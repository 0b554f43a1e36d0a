# Pollers ran up a debt that stopped everyone's reads

**Found by** the tester `t-guards`, a model.

**How it showed.** 16 addresses called `tw_lengths` for 20 s, within their limits. For 75 s after they had gone, the idle gateway served no untrusted read of the log.

**Cause.** Each answer counted as 4 KiB or more against the public rate, but only reads of the log wait for that rate. So nothing bounded the debt.

**Fix.** Answers other than pages count with their real size, and only while the rate is overdrawn by under 100 ms. We did not make them wait: senders need `tw_status`, and would have queued behind all readers.

**Cost.** Beyond that, such answers are bound only by each client's own limit. They never waited before either.

**Tests.** `answers_that_never_wait_run_up_no_debt_for_other_readers` in `crates/api/src/quota/tests.rs`, and the case of this file's name.
