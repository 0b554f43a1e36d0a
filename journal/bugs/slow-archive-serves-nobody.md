# An archive on a slow line served nobody

**Found by** the tester `t-ledger`, a model.

**How it showed.** No reader ever got past a piece that took 8 s to come from the only bucket.

**Cause.** A client gives a working replica 4.8 s, and the replica's read ended with the call.

**Fix.** A read that has taken a second goes on until the archive falls silent. Later calls join it, and its answer is kept for them. Clients wait no longer than before, so a hung archive delays no read that another replica can serve.

**Failed attempt.** The first fix kept a read only once the replica had seen its caller leave, and the case still failed. By the code, a replica sees that up to 300 ms late, so an answer that came just then was sent to nobody, each time.

**Cost.** A replica keeps up to 16 such reads or answers, and further ones still end with their callers. A reader's first call may fail.

**Tests.** `a_slow_answer_is_there_for_the_next_call_whether_or_not_it_was_sent`, and the case `old-entries-are-unreadable-from-an-archive-on-a-slow-line`.
