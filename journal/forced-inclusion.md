# Forced inclusion

A message must reach the feed within two of the ledger's blocks, though a third of the leaders name old heights. It waits up to one block to be committed, which leaves 12 s, or six slots.

The first guess was that nothing need be done, since any honest opening brings all messages in. But six liars lead in a row about once in 1,400 tries when 21 of 64 lie, which is
several times a day at 7,200 blocks. An honest slot that starts early can also last 14 s or more, and only an opening raises the height.
The simulator showed 17.0 s with eight liars in a row.

| Option | Verdict |
| --- | --- |
| Witnesses refuse an opening with an old block | Validity would read a clock, and a ledger that is down would stop the chain. |
| Arming votes name heights and carry blocks | A new layout of a vote, and a model check. It proves that the leader had the block, which matters only for a penalty. It does nothing about a long turn. |
| **Gateways give up on the running slot** | Chosen, and the only one built (addfe507). No new message or vote. |

A gateway gives up once a block with new messages has been above the log's height for 5 s. The time runs on through the next leaders, so each further liar loses its turn as soon as it opens.
A block with no new messages starts no timer, so a chain that uses no queue is untouched. An honest leader that cannot reach the ledger loses its turn only if the two before it left the block out too, and loses no stake.

| Gateways | Liars in a row | Block to opening | Longest pause in saving |
| --: | --: | --: | --: |
| 24, without the rule | 8 | 17.0 s | |
| 12 | 4 | 5.3 s | 40 ms |
| 24 | 8 | 5.7 s | 98 ms |
| 64 | 21 | 10.6 s | 287 ms |

These are in virtual time. The last row is slower because a slot may start only 16 slots early. So the bound holds for a third of 64, and not for a third of 256 who all lead in a row.
Liars that also stall their takeovers cost up to 2.6 s each, in which nothing at all is ordered.

## When the ledger stops

An opening's block says how many messages are due, and a feed cannot pass them. So a ledger that stopped just after such a block would have stopped every engine.
Nodes therefore fetch a block's messages as soon as they hear of it, and keep those of 64 blocks. They are in memory only: if every node that a reader knows restarts during the outage, that reader waits for the ledger.
