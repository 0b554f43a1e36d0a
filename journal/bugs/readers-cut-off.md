# Readers that caught up were cut off, with their payments

**Found by** an independent test of the API's fixes, which a model ran. The [fix for waiting calls](34-waiting-calls-shut-out-everyone.md) caused it, and no release has it.

## How it showed

150 addresses subscribed from index 0 and read at 400 kB/s. The node closed about half of the subscriptions, and dozens of connections that awaited
a promise for an ordered payment (`testing/cases/overload/readers-catching-up-are-cut-off-with-their-payments`).

## Cause

A client that held nothing got a page until 12/16 of `buffer_bytes` was full. But past 11/16 the node closes all connections of those that hold most, which was one page.

## Fix

Pages stop short of that point, so a subscription waits. A heavy client's large responses stop at 18/32, a first large page at 20/32, and small pages, promises
and a reader's small answers at 21/32. One ceiling for all would let readers that catch up starve the followers of the log's end, and their own `tw_epoch` calls.
A page of unsettled entries is read without room for a full one, since it is mostly small.

When a client is cut off, an HTTP request of its that holds only submissions stays open.

## Cost

Untrusted readers share 80 MiB of pages by default, where they had 96. Beyond that, subscriptions retry four times a second in no order, and `tw_read` is `rate_limited`.
A WebSocket or stream of a client that is cut off still closes with its submissions unanswered.

## Tests

`readers_that_fill_the_buffers_wait_their_turn_and_leave_room_for_small_pages` and `a_client_that_is_cut_off_for_its_buffers_still_gets_its_promise`
in `crates/api/tests/api/hoarding.rs`, both seen to fail without the fix. In the case all 150 subscriptions stay open and all 150 payments get their promises.
The cases of bugs 33, 34, 35 and 37 still pass. They were not rerun with more addresses, and speed was not measured.
