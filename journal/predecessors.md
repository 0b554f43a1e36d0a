# An order that no liar can change

## The problem

A witness gets a copy of each piece before the leader has ordered it. A lying one forwards the last transaction of a copy as its own user's, and the
leader cannot tell that from a user who has sent it there. `sim::a_lying_witness_cannot_change_the_order_of_a_connection` showed this as an expected failure.
[Streams that name their fragments](connection-order.md) keep the order only among honest nodes.

## Options

Only the last was built. The others fall to an argument, so they have no figures.

| Option | Why not, or why |
| --- | --- |
| Signed, numbered streams | The liar lifts the transaction out of the stream. Only the user's own signature travels with it. |
| Consecutive nonces for each sender | Every witness keeps a number for each of 3 million senders for good, and one lost transaction blocks a key. Nonces have no meaning today. |
| Name the predecessor's id alone | Witnesses file ids by expiry, so a look-up would try 33 tables. And a successor that is saved just as its predecessor expires is rejected by the next witnesses, who have forgotten that one: a saved tail is lost. |
| Name id and expiry, and demand `expiry <= predecessor's` | No other code would have to know of a second limit. But a whole chain then shares its first expiry, and a steady sender must stop for finality every 20 to 40 s. |
| **Name id and expiry; valid until the lower of the two** | A successor names its predecessor's own expiry, not that one's limit, so the limit does not shrink along a chain. It costs 40 bytes and one look-up. |

A transaction without a predecessor pays a comparison of its first byte wherever one is read, and 8 bytes more in two short-lived tables: the leader's ids of one
fragment, and the gateway's unfinal answers. That has not been measured.

## The rule is small, and the gateway is the work

`rules` checks the version and the slot. `gateway/seen.rs` has the look-up, for the leader's `Draft` and for witnesses.

A gateway takes a leader for a censor if it skips a forwarded transaction. A sound leader must skip an early successor, so any user could have deposed every
leader. Teaching the accusation about predecessors would have put the case into each of its timers. Instead the queue keeps one invariant: a successor is in it
only behind its predecessor, or with that saved. All others wait in `gateway/successors.rs`.

| Run | What handles it |
| --- | --- |
| The successor comes first, or through another gateway | It goes on when the predecessor is queued or saved, and is refused after half a second. I first gave it a second, which is a client's patience: `send` then said "timed out" and never the cause. |
| Its predecessor was refused for lack of room | It is refused at once, and counts as refused for its own successors. |
| It names the right id with a wrong expiry | Every table compares both. The leader's set of ids for one fragment, and the gateway's table of answers, had no expiries: with ids alone a user could have made an honest leader sign a fragment that its witnesses reject. |
| A has run out of slots through *its* predecessor's expiry, and B, behind it, is still in time | At each new slot the gateway moves such orphans out of the queue. They have been forwarded, so only the final log can refuse them. |
| The predecessor was saved through another gateway, and then lost | The stream relies on that fragment as on its own, so the loss starts the stream again and the successor waits. |
| An appeal brings a successor | It is taken up only with its predecessor saved. |
| A restart | The replay already covers 33 slots, and a predecessor that still counts is at most 32 back. |

A waiting successor did not hold up its connection, so that one user behind a proxy could not stall the others. That broke the order, and [has changed](where-successors-wait.md).

My first look-up worked out the predecessor's index, from a length that trails the ids while a fragment is being filed. The unit tests had chains of two and passed.
On real processes with overflow checks, witnesses panicked at the first chain of three.

## The clients

Both ordered senders first ran up to 32 ordinary submissions side by side, whose order the gateway's wait sorted out. That gave 32 transactions a trip, and took 32 connections.
[A window over one stream](shared-streams.md) has replaced it.

A sender does not track finality. It names a predecessor that has 20 s left, final or not, which is harmless. For an older one it asks for the outcome, which is
known by then, and names none. Before version 5 of the rules it has one transaction on its way, since concurrent plain ones have no order at all.

## In the simulator

Two in three campaign plans on version 5 send successors: half of all transactions, some across connections, or all. The check of the settled log excuses no misplaced one.
The liar `misorder` forwards a successor alone as a witness, and signs one early as a leader. 64 fresh seeds of each mix settled 20,170 successors, none misplaced.
The old lie still reorders transactions that name no predecessor, and a test shows that the checks see it.

## What stays

- If a saved predecessor loses and its gateway is gone too, nobody sends it again. Its successors then fail, in order.
- A successor's never-ordered proof in `outcome` waits for its own expiry, though its predecessor's may be sooner.
