# An exchange that served admission paid out money that nobody had

**Found by** a model that tested the clients of 0.6.0 (N1.6).

## How it showed

A user sent a resting bid and its successor again, 500,000 entries later. The copy with `--admit` then lost another user's bid, sold without limit to a ghost bid, and had other hashes for good.

## Cause

The judge had forgotten that the bid had run, and rehearsed it on the live state. The book replaced the order in place by one of another age, so the undo looked in the wrong place and removed a neighbour.
The deeper mistake was that a question from a stranger could write to the state at all.

## The fix

Rehearsals run on an overlay, which reads through to the live tables and writes only its own. So no mistake in a rehearsal can reach the state. An order that is in the book is not rehearsed again, and the book now removes and inserts.

A payment that the judge has forgotten is still rehearsed a second time. That can only make one verdict wrong, and the exchange checks every command again as it runs it.

**Cost.** One more test in each lookup of a row.

**Tests.** In `exchange.test.ts`: "a rehearsal of an order that has run already…" and "a rehearsal gives what running would…". The case is `repeated-orders-corrupt-the-book-of-an-admitting-exchange`.
