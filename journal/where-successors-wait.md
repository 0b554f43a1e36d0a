# A successor moves only forward through its gateway

## Problem

[Successors](predecessors.md) had a waiting room beside the clients' queues and the outbox, and moved back and forth among the three. [Six bugs](bugs/successors-wait-in-too-many-places.md) came from code that looked in only two.

## Decision

The three places are now in a row, and nothing moves back.

| Place | Waits for | Holds up | Refused |
| --- | --- | --- | --- |
| The room | its predecessor to be saved, forwarded, or in its client's queue | its connection | after half a second, if the gateway does not have the predecessor |
| Its client's queue | credit | its client | when overdue, or if its predecessor has dropped out |
| The outbox | a leader. It is parked while no leader can order it. | its client, while it is parked and may yet be ordered | only by the final log |

A connection can contradict itself, by sending a predecessor behind its successor, and two can do so crosswise. No order keeps both the connections and the names then. The predecessor that came last steps out of its line, and the rest keeps its order. At first the successor did, and [was overtaken](bugs/plain-transaction-overtakes-for-a-resent-predecessor.md).

A parked item that can go again moves to the end of the outbox, since the streams have passed its place.

## Options that lost

| Option | Why not |
| --- | --- |
| Refuse a successor when something would overtake it | It would refuse about 60% of the pairs in `plain-transaction-overtakes-a-successor-on-one-stream`, which is plain use. Not built. |
| No room: wait in the client's queue | Built first. A client is a whole address, so it could not tell two connections from one, and crossed streams timed out as `overloaded`. It failed two simulated runs and needed a weaker test of the room's size. |
| Go on forwarding orphans, and only stop blaming leaders for them | The streams and the accusation share one cursor, and a leader says nothing of a piece in which it orders nothing. Not built. |

## Cost

- A successor whose predecessor never comes delays its connection by up to half a second. Such waits add up only if its ancestors come one by one, last first, and end within two turns. Users who share one stream can delay each other, which 0.4.0 avoided by breaking the order.
- What waits behind it takes room: 4 MiB for a client, or at most 16,000 transactions. More are refused as `overloaded`.
- A transaction that waits for credit is entered in an index. One that goes at once pays for a few looks at empty collections.

## The simulator

Its checks had the old design built in: anything could pass a successor that may have waited, and nothing could be delayed by one. The time to save now counts from when the successors ahead were answered, and at most from
550 ms after they came. In return, a successor's order is checked like any other's.

## What stays

- An orphan at first held its client up for only one slot, and [could be overtaken](bugs/plain-transaction-overtakes-an-orphan.md).
- A ring of more than eight connections is not found. Its transactions are refused as `overloaded` within two turns.
