# Small faults of the API, each seen once

**Found by** the independent test of the guards, which a model ran.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A head that stalled was closed after 30 s, with no 408. | The HTTP library has one timer for idle time and heads. | The socket times a head from its first byte. |
| A WebSocket message under 8 KiB could stall for good. | Only counted buffers had a deadline. | Any message or frame that has begun has one. |
| A client that was still sending too large a body got a reset in place of the 413. | The node closed over unread input. | After a refusal it reads past the input for up to 2 s. |
| `X-Forwarded-For: [2001:db9::2]` gave its user no limits. | Brackets without a port did not parse. | They do. |
| A subscription that ended at once was not charged for its page. | [Pages were charged a step later.](33-batch-of-reads-fills-memory.md) | |

`a_head_or_a_small_message_that_stalls_is_told_so` and `a_client_that_sends_all_of_too_large_a_body_is_told_so` in `crates/api/tests/api/hoarding.rs` were seen to fail on the old code.
The brackets are a row of `only_trusted_proxies_are_believed_about_their_clients`, which was not run on the old code.

It costs a lock that nobody contends for each read and write of an HTTP connection.
