# Loss that rises with the rate

## The problem

A provider drops the packets beyond a rate, with no queue. The transport took drops without delay for the line's loss, and added redundancy, which was dropped too.
In the case `packet-limit-makes-a-short-surge-a-lasting-overload`, a surge of 3 s left an overload of 40 s or more. But a line that loses 20% by itself must keep all its redundancy and its short ticks.

`crates/net/src/tests/limited.rs` has six nodes, each let in 2,500 packets a second. *Surge* is half of that, with 3 s at one and a half times the limit. *Chatter* is a short message to each peer every millisecond.
With no control, 49% were still dropped 20 s after the surge, and chatter lost 94% of its datagrams and 60% of its messages.

## Telling the two apart

The plan was to watch whether loss rises with the node's own rate. We did not build that: when random loss begins, redundancy raises the rate just as the loss has risen, and
one sender among many hardly moves a receiver's limit. But redundancy always adds more than is lost, so a limit's loss runs away, and a line's own does not. Loss above 35% is therefore suspect.
The sender then slows down, and what it still loses is the line's own, its *floor*.

| Version | Surge: dropped afterwards | Chatter: dropped; p90 delay | Why it failed |
| --- | --- | --- | --- |
| A gap between sends (`1d03a7b2`) | 25 to 45%, for good | 0 to 38%; 2 to 15 ms | A gap bounds neither data nor repairs, so the surge itself was measured as the floor. |
| A rate of datagrams, with each path measuring alone (`8371d396`) | 3 to 29%, for good | 94% after 40 s | Others filled the room that one path left. It learnt a high floor, sent more, and raised theirs. |
| All paths measure together (`e5cee574`) | 0%, after the first second | 0 to 12%; 2 to 8 ms | The real case still failed. |
| Blocks share the rate, and ticks lengthen (`db27511c`) | under 1% | 0 to 11%; 2 to 9 ms | |

Lulls are held together by a flag that each node passes on. Only paths that have had suspect loss themselves obey it, so a liar's flag slows no sound link.

Three smaller findings, on the way to the third version:

- **Growth in proportion to the rate never evened out the shares.** Some paths stayed at the least rate with seconds of backlog. All now grow by the same amount.
- **A limit that is used up drops the ends of bursts.** A slow path that sent four datagrams at once lost more than a fast one that sent one, and was cut further. Sends of 2 ms in place of 16, with the next change, took chatter's worst p90 after the first second from 239 ms to 8.
- **The old counts brought the redundancy back** once the floor was forgotten. A cut now clears them.

## The real case

Eight gateways on one machine, 1,500 transactions a second and a limit of 2,600, with lightly optimised builds on a busy machine. One run each.

| Version | Datagrams a second that a gateway sends, and gets | Result |
| --- | --- | --- |
| Links alone are throttled | 3,905 and 1,961 | Wrong. In a second run, one gateway's blocks left at 21,000 datagrams a second. |
| Blocks get a third of the rate, and the first cut does not wait for a lull (not committed) | 1,963 and 1,640 | The usual load did not fit. Gateways that had led fell behind for good. |
| `db27511c`, with the periods following `shortest_tick` | 1,171 and 1,171 | Right: a median of 5 ms and a p99 of 70, from 10 to 40 s after the surge |

We had expected the senders to cure it. But between neighbours it is the leader's short period that draws the receipts, and the leader's own links lose nothing. So a throttled
sender says so in each datagram, and the longer tick lasts a minute, which reaches a gateway's next turn.

A jitter of 100 ms also passed for suspect loss, since a datagram counted as lost after 30 ms. That wait now follows the jitter.

## Left

- A limit on a line that also loses 20% by itself is only partly mended. Chatter there drops 20 to 47%, and its p90 reaches 300 ms in some seconds. The floor is measured from few datagrams, and is set high to be safe.
- This is one more loop, not one in place of many. The budget still finds a line's rate by delay, with its trial for [longer links](bugs/longer-links-taken-for-a-full-line.md), and windows still shrink on queues.
  The rate here is for each peer, since a node-wide one would let a lying leader slow all of a gateway's links.
- Plain datagrams are not held to the rate.
