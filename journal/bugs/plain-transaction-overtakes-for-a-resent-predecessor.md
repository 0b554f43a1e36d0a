# A plain transaction overtakes a successor whose predecessor is sent again

**Found by** the tester `t-clients`, a model, with no fault.

**How it showed.** On one stream, P was refused as `overloaded`. Its successor S and a plain X followed, and P was sent again 100 ms later. The log had X, P, S in 10 of 10 tries, though S and X were sent once and not refused.

**Cause.** S waited for P, and P waited in line behind S. The gateway broke that ring by taking S out of the line, which let everything behind it pass. The manual and the simulator's checker both excused that. The promise of order does not.

**Fix.** The predecessor steps out instead, and all others stay (`gateway/successors.rs`). In a ring across connections it is the predecessor that came last. If transactions first arrive as they were signed, that one is always a repeat, which has no place to keep. So the gateway need not know what was refused, or where.

**Cost.** A successor now holds up its line while a late ancestor waits out its own half second. No format changes.

**What stays.** If a predecessor's only submission comes behind its successor, no order keeps both the connection and the name. It passes that successor and what lies between them. Before, they both passed the successor.

**Failed and rejected.**
- Letting only a predecessor that the protocol had refused pass did not fix the case. The API refuses P, and the protocol never hears of it. P may also have gone to another gateway first.
- Refusing S would turn plain use into refusals, and `idle-gateway-calls-itself-overloaded-when-two-streams-cross` was that bug. Not built.
- Moving P to the front of its line makes the others wait for it, which can close new rings without end. Not built.

**Tests.** `protocol::what_is_sent_once_keeps_its_order_however_its_ancestors_are_sent_again`, `protocol::a_long_run_that_is_sent_again_in_either_direction_goes_ahead_at_once`, and the case
`plain-transaction-overtakes-a-successor-whose-refused-predecessor-is-resent`. Two unit tests had the old order written in, and now have the new one. The simulator's excuse is gone.
