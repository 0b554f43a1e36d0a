# Submissions that were admitted and ordered got no answer

**Found by** an independent test of the API's fixes, which a model ran. The [fix for waiting calls](34-waiting-calls-shut-out-everyone.md) caused it, and no release has it.

## How it showed

300 addresses each sent 100 transactions with `wait: settled` while the ledger was paused. All were ordered, but 5,000 got a closed connection
(`testing/cases/overload/many-light-users-get-no-answer-for-ordered-payments`).

## Cause

Light clients were admitted up to the whole of `in_flight_bytes`, and cut off past 11/16 of it.

## Fix

Submissions count neither towards cutting off nor towards who holds most. The 11/16 is of the room that they leave. So that they cannot shut out
everything else, those that wait for `final` or `settled` are refused past seven eighths. Refusing at 11/16 was suggested, but would turn away a load that the release served.

Enough addresses could then fill seven eighths of the limit, and everybody's large transactions and waiting calls were `rate_limited`, since those stop at three quarters. So for a client that holds little,
the three quarters are of what submissions leave. And a client's only submission may wait for a block until 15/16 is full. `submissions_that_wait_to_settle_leave_a_newcomer_room_for_every_kind_of_call` shows both, and I saw it fail without the first.

Some 2,400 more addresses could fill that sixteenth too, which is [a bug of its own](crowd-leaves-no-room-to-wait.md).

## Cost

An untrusted submission takes eight more atomic operations, which was not measured.

## Tests

`submissions_that_fill_a_limit_are_answered_or_refused_and_never_cut_off` in `crates/api/tests/api/hoarding.rs`, seen to fail without the fix. In the case all 30,000 get their promises.
