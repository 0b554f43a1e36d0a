# What a takeover cost after it had opened

**The problem.** On 64 machines at 20% loss, a takeover opened about 110 ms after the kill, and the p99 then stayed at 170 to 340 ms for two seconds. Detection was not the larger part.

**How we knew.** We traced every message of `simulate` (`84646da3` has the trace and the switches). The runs have 64 gateways, 40,000 transactions a second, 20% loss and hedging clients. One leader is killed 1.9 s into its turn, and a later one lies.
The figure below is **the traffic that waited over 80 ms, in ms of traffic**, from the fault until 2 s later, or 1 s for the liar. The p99 of a 50 s run has room for 500. Each cell is one run.

## What the trace showed

| Waste | Size | Cure |
| --- | --- | --- |
| Short fragments overtook the new leader's coded backlog, and each witness fetched that after 8 ms | 10 times 0.9 MB from the leader | A gap inside the witness's own slot gets the usual 60 ms |
| A new slot's witnesses took its leader for silent, since they counted only the running slot's | 11 times 1 MB, also after clean handoffs | They count a coming leader's proposals |
| One witness served all eleven prefetches, as bulk | 40 ms for the new leader | Three must name a tip, askers spread over holders nearby, and the answer is urgent |
| A convicted leader is not silent, so nothing was prefetched | 60 to 110 ms before the opening | Witnesses name their tips once the slot is dead |
| Copies and pools went on to the sealed slot | A second stream for 100 to 300 ms | Only its leader gets batches |
| In the last 30 ms of a dead slot, the whole backlog went to the next leader without copies | 0.8 MB, inlined and coded | It is copied if the log has stood for 40 ms |
| Every gateway sent a batch each 3 ms to witnesses that could order nothing yet | 4,300 messages a second at each | A round trip between batches, and a stall counts as strain |
| A backlog behind a full window was cut into fragments of ten entries | Ten sends and their receipts for each | Fragments follow at once only if the window has room for a full one |
| A hub's backlog made one pool, too large to copy | 100 ms of inlined and coded fragments | Pools of 64 KiB |
| A successor said that it was working, to all, every 20 ms from its arming on | 3,000 sends a second for 400 ms | It begins two round trips before its slot |

Cold links, raised patience and slow windows were on our list of suspects, and did not show in these traces.

## Gains

With `rented` costs, at `84646da3`:

| Seed 2 | Kill | Liar |
| --- | --: | --: |
| As it was | 1,211 | 621 |
| Without the fetches, the sealed slot's copies and the crumbs | 615 | 628 |
| That, and a round trip between batches | 314 | 272 |
| That, and a far hub where a zone has none, in place of the longer period | 352 | 446 |
| Both | 307 | 185 |
| Both, but the backlog goes to the leader alone, which inlines it | 422 | 535 |
| The second row, with clients that do not hedge | 275 | 217 |
| **Seed 4:** as it was, and both | 422, 334 | 1,019, 1,011 |

The changes of the second row were measured only together. Seed 3 collapsed before any fault, with and without the changes, as `rented` tends to. So the next runs have `tunnelled` costs times 1.35, with the stolen time of `rented`.
They also have [the racing hubs](second-paths-and-periods.md) and [the choice of leaders](crowded-hosts.md), at `bb058b80`.

| Seeds 2 and 4 | Kill | Liar |
| --- | --: | --: |
| As it was | 525, 342 | 335, 338 |
| All but the pools and strain in a stall | 212, 258 | 75, 221 |
| With strain in a stall | 178, 227 | 47, 90 |
| With pools of 64 KiB too (a later build) | 148, 182 | 139, 66 |

On 64 real machines, with the first table's changes and other work of that day, the longest gap was 78 ms where it had been 141. The seconds around the takeovers had a p99 of 123 to 182, against 122 to 289. The hosts were not the same.

## What was dropped

**The backlog to the leader alone.** The leader drops repeats, which are over half of it, so we expected the witnesses to gain. But nothing then moves until the slot opens, and the coded broadcast adds a leg.

**Copies for the next slot from two thirds of a trip before the handoff**, in place of 15 ms. It was in all the first table's runs but the first. Clean handoffs showed no gain beyond the noise.

## What stands in the way

A dead leader costs 70 ms of silence, two syncs and four legs. And in any stall longer than twice their usual wait, clients hedge all that they have sent, which doubles the backlog. A gateway cannot tell a hedge from a new transaction.
