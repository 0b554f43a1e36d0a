# Stored payments came back unknown: the client's half

**Found by** the tester "clients", a model (N4.1).

**How it showed.** Given stored bytes a minute later, a pipe called 40% of 3,000 settled payments `unknown`, and most of 500 that had expired unsent.

**Cause.** Each send opened its own connection to learn its outcome, met the node's limit of 100, and never asked again. Each also read the same minute of the log by itself.

**Fix.** Calls to a node take turns, the question for an outcome waits out `rate_limited`, and calls for one expiry share one reading of the log. Keeping that minute's ids lost: at the peak they take 77 MB.

**Tests.** `expired_transactions_share_the_search_of_the_log`, and its twin in TypeScript's `overload.test.ts`.
