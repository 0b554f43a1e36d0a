# The calls of a client that had gone ran on

**Found by** the project's own work on [clients' limits](../client-limits.md#choices), by a model, which left it open.

## How it showed

A call that waits ran for its whole 120 s after its client had closed the connection. And about 72 addresses could hold the buffers, so that large requests and responses were refused for all.

## Cause

A client that closes only its sending half is promised its answers, and to the node it looks like one that has gone. Nothing took buffers back.

## Fix

Only sending tells the two apart, since a closed socket answers with a reset. While a call waits and the client's half is closed, the node sends the response's
first bytes ahead of it, one at a time: every response begins with `HTTP/1.`. An interim `100 Continue` would have done the same, but simple clients take it for the answer.
A WebSocket gets a pong each second.

Buffers are taken back by [cutting off those that hold most](34-waiting-calls-shut-out-everyone.md).

## Cost

One timer for each HTTP call that does not finish at once. A client that half closes first and leaves later is noticed at the next of the seven bytes, which are up to 32 s apart.

## Test

`the_calls_of_a_client_that_has_gone_end_and_those_of_one_that_only_listens_do_not` in `crates/api/tests/api/hoarding.rs`, seen to fail on the old code.
