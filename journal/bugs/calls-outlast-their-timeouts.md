# Calls of both clients outlasted their timeouts

**Found by** a comparison of the two clients with each other and with their documents, which a model did. An independent test of the clients, which a model ran, showed TypeScript's
on real processes (`testing/cases/clients/typescript-calls-take-twice-their-timeout`).

| Call | What it did | Now |
| --- | --- | --- |
| Rust `sign` | took a second for each silent node | ends its round at the timeout |
| Rust `claim`, `payment`, `is_late` | looked at the time only between rounds, of up to 20 s a node | are cut off at their limits |
| Rust `submit` | fetched an epoch and took its last look with no limit of their own | has about 2 s for both past the timeout |
| TypeScript `sign`, `send`, `submit`, `lookup`, `balance` | gave each of up to four steps the whole timeout | share it among the steps |

The search for a transaction that has expired still has the timeout for each page, as documented.

**Cost.** TypeScript's `sign` waits for a second opinion on the slot for half of its timeout, where it had all of it.

**Tests.** `silent_nodes_hold_no_call_past_its_timeout`, "the steps of a call share its timeout" and "the steps of a balance share its timeout". All run on a mock clock.
