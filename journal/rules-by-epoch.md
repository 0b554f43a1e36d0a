# Rules by epoch

## The problem

Four releases had four genesis versions, and a chain kept its own for ever. So no fix of a format or of the draw reached a running chain. A chain of
genesis 1 to 3 with uneven zones could stop on the loss of a few gateways, and one of genesis 1 or 2 kept seven witnesses and no late window for claims.
Changing one setting made another chain. The [formats of version 5](formats-of-rules-5.md) would have been one more such version.

## What was built

An epoch names its terms: the version, the stake, the lookahead and the claim window. `Schedule::rules(slot)` is the only way to ask for a version. The draw and the
walk already took each slot's numbers from its own epoch, because a set can grow from ten gateways to eleven. So the change from seven witnesses to ten by a version
needed no new code in the takeover. [The manual](../docs/operating/upgrading.md#change-the-rules) has the steps. The decisions were all about when the ledger may publish.

### How the ledger learns who is ready

These were weighed and not measured, since the cost is a few log entries for each upgrade either way.

| Option | Verdict |
| --- | --- |
| A quorum's order alone | 34 operators would stop the other 30, and one replica on an old program would seal other blocks. |
| The version in each gateway's clock report, and the leader proposes what it has heard | Always fresh, and no polling. But the check would live in the replica's timers, where neither the inbox's tests nor the simulator reach it. |
| A signed word whenever a node's program changes | A node that is rolled back while cut off from the ledger still counts as ready. |
| **A signed word with the ledger's height, which counts only from the order's block on** | Chosen. An old word cannot be replayed, and a node gets one entry into the log for each block at most. |

The price is that each gateway and replica reads the adoption's status once a block, about 4 KB among 64 gateways. That status has no signature: as a state item it would have broken
old clients, which fail on an unknown item beside the one that they asked for. Nothing rests on it but whether a node speaks.

### Who must be ready

The first design asked for every member of the new set. That is too few. A takeover needs a quorum of **each** set from its floor on, and the witnesses of each slot that may have run.
If the last old set still has 30 laggards, the handoff into the new rules needs nearly all of the other 34. Asking for the last old set too is still too few, since a chain that has
waited for two minutes crosses whole epochs. So the ledger waits until every set that the settled log has yet to pass is ready. No walk goes below a settled checkpoint.
That costs one more lookahead, and only when someone was dropped.

Laggards are listed as absent, but the existing rule for the absent would have been wrong for them in two ways. It takes back anyone whose signature shows in a batch, and a laggard
signs happily. And it drops them with no look at the quorum, because the silent add nothing to one. So a laggard leaves the set as a leaver does. With four laggards and three dead among twelve,
the set keeps the laggards and the order waits.

Nobody is dropped until every replica and a quorum are ready. Otherwise a quorum could empty the set of its rivals by ordering a version that does not exist.

At first every replica had to be ready. Replicas cannot be replaced, so one that was gone would have held all later versions back. A plain majority is not enough either: a replica that lacks the rules stops at them,
and one of the two that said they were ready may have died since. So while one is not ready, all replicas speak in every block. One that has been silent for ten minutes is passed over if a ready majority has just spoken, and
one that answers with an older program is waited for (`2e539996`). The change then never stops a replica that was running.

An order is latched. Counting the votes anew in each block would let it lapse when laggards who had voted for it were dropped, which would bring them back, and so on.

### A gateway that lacks the rules

By the rule above no takeover needs one, unless it went back to its old program after saying that it was ready. That should cost time and nothing more. Such a gateway cannot
compute the new slot's leader, so it wishes for whichever slot three others have given up for, and sends its seal to the whole new set. It stops once three others hold a saved fragment there.

Fixing the order of leaders for all future versions would have spared the broadcast, at the price of never weighting it by stake.

For the same reason `Terms` has a fixed layout with a field of bytes for later settings. A program can then verify the ledger's signatures on an epoch that it cannot use, and tell its
operator which version it needs. Release 0.3.0 cannot: it only says that the evidence does not verify.

A client does not end a subscription on that error. A lying node could otherwise end it a lookahead early, with a made-up header for a slot that is published and has not begun.

### Windows and settings

A charge has the terms of the slot that was lost. A slashing has those of the slot in which it was reported: the stake answers for every promise up to there, and the victims of a later lie should
not get an older chain's one short window. The ledger forgets epochs long before it closes their pools, so it keeps the changes of terms apart.

How long epochs are kept stays a function of the genesis, since clients compute it to know whether a promise is too old. So an order may not make ten claim windows longer than the day for which evidence is taken.

## How it was checked

| Check | Result |
| --- | --- |
| The model check, from each of versions 1 to 4 to 5, for seven changes of the set and every set of sealers | each slot is judged by its own numbers |
| 240 simulated runs that adopt version 5 (`9cb2be85`; the first 100, 100 and 40 such seeds of `crashes`, `liars` and `losses` from 700,000,000) | 239 changes, 212 of them in a takeover, and no violation |
| `older-chain-adopts-the-latest-rules-under-load`, on chains that 0.3.0 founded with genesis 1, 2 and 4 | 150,000 to 179,000 entries each, all as promised; 0.3.0's client verified until the change |

## What went wrong

- **The version could fall.** Seven of twelve operators vote to keep the old rules, too late. Three others leave, and the seven are a quorum of nine. The ledger then published version 4 after 5.
  I had checked a vote only when it was cast. A stray line of votes in the output of `rules show` led to it. Votes are now forgotten once an order has overtaken them.
- **A long lookahead came in one block**, with a search for each epoch's seed: 3,000 epochs for the largest. It now grows by 16 epochs a block.
- **Two tests passed without the code that they were for.** With a lookahead of half an epoch, the settled log is always in the newest set, so waiting for the earlier sets changed nothing.
  And three laggards among a slot's witnesses seal on the others' wishes, with no wish of their own. Their wishes matter only where an old set has no quorum without them and the
  new one has, which takes leavers. Both tests now set those scenes.
