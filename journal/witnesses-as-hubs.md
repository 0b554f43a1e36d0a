# Witnesses as hubs, and fewer sends on duty

## The problem

[Hubs](hubs.md) were gateways off duty. One [could reorder a connection](bugs/a-lying-hub-can-reorder.md), and a slow one was never left. Those on duty were also [87% busy](where-the-time-goes.md) on rented machines.

**The roofline.** There a send costs about 90 µs with its tunnel, one that arrives 10, and a datagram 3 to 5. So sends count. For each fragment the leader must make ten, and a witness one to each aggregator.
Every witness is one, so at 285 fragments a second that is 2,850 on every machine on duty, and the answers. Anything else should ride on those.

## What was sent

`ef5dfc3f` counts by role in `simulate`. These runs have 64 `tunnelled` gateways at 40,000 a second and 20% loss, for 2 s with seed 5601. Cells are sends and datagrams a second on the links, in thousands.
A gateway's rate is averaged over 2 s, so such short runs inline and pool somewhat more than long ones.

| | No hubs (`5ddd75ee`, `none=1`) | Hubs off duty (`5ddd75ee`) | Witnesses (`800e1631`) |
| --- | --- | --- | --- |
| p50 / p99 in ms | 39.3 / 51.1 | 37.9 / 46.5 | 38.4 / 48.4 |
| The same with a tenth of the time stolen | 42.4 / 62.8 | 41.1 / 59.8 | 41.2 / 59.6 |
| The leader, out and in | 3.7, 15; 8.9, 29 | 3.6, 15; 6.1, 23 | 3.4, 14; 4.9, 21 |
| A witness | 4.6, 16; 8.5, 26 | 4.5, 15; 5.2, 20 | 5.1, 24; 6.2, 24 |
| Sends of all gateways | 113 | 97 | 86 |

The leader's sends were 2,800 compact fragments, 340 acknowledgements and 310 heartbeats. Its relay adds 440 sends of 14,000 datagrams. A witness's were 2,600 receipts and 1,700 answers, with 90 lone acknowledgements.
**Our wrong guess** was that heartbeats and acknowledgements matter. At the peak, answers already stand in for most heartbeats.

## The design

A gateway hands its batch to a witness nearby, which sends its pool with its next receipt. That goes to the same ten gateways, so the pool adds bytes and no send.
A second witness gets the batch as a spare. It sees the first one's pools anyway, so it needs no message to know that one is late. Confirmations, the ranking, the count of hubs and the gateway's timer for them are gone.

## Each lever by itself

`fee1d152` has them behind `TW_X`. The runs are as above, with a tenth of the time stolen. Periods are in twelfths of the round trip, and the pool's in quarters of the cut's.

| | p50 / p99 | A witness's sends | All sends | |
| --- | --- | --: | --: | --- |
| Cut 3, batch 3, pool 5 | 41.5 / 60.0 | 4,540 | 79,600 | |
| `cut=4` | 41.5 / 60.4 | 3,810 | 71,400 | Kept, above 48 gateways |
| `pool=8` | 41.3 / 60.7 | 3,930 | 73,000 | Kept as 7. Syncs vary, so a short one misses its ride. |
| `light=1`: less parity to the first hub | 41.3 / 59.8 | 4,570 | 79,300 | Undone when spares got more patience |
| `second=0`: one aggregator | 42.2 / 62.7 | 3,920 | 72,800 | A lying one would also hold its users up until the relay comes. |
| `spare=0` | 40.6 / 62.3 | 4,530 | 70,700 | A dead hub would cost about 100 ms. Spares have a tenth of the signatures checked twice. |
| `rest=12`: the loop rests twice as long | 42.4 / 62.6 | 4,440 | 78,400 | |
| `heavy=1200`: the busiest pool too | 42.1 / 61.4 | 4,530 | 77,100 | A witness sends a quarter more bytes. |
| `cut=5,pool=6,batch=4,light=1` | 42.9 / 62.8 | 3,080 | 64,100 | |
| **`cut=4,pool=7,light=1,full=3`** | 42.0 / 62.6 | 3,350 | 67,200 | |

Hubs off duty had 3,900 and 93,700 there, and the leader took in 6,900 sends where it now takes 3,800. On quiet machines with no loss the result costs 31.7 / 38.0 → 31.9 / 40.4. [On 64 machines](periods-on-64-machines.md) it won.

`b0029d25` adds three things that were not timed apart. A heavy gateway sends as soon as it has two datagrams (`fill=2400` in `ab72709f`, which gained 1 to 3 ms at p99 on `rented`). A far witness may be the second hub, since a city with one witness went back to copies. A token bucket keeps a surge off the hubs.

The first version pooled in any set above 16. With 18 gateways, lying hubs then carried batches across a partition, and a test of what three liars can lose reached its case in 6 seeds of 96, where it needs 12. So pooling takes seven neighbours, as it did.

Larger batches of signatures were not built. They hold about 40, and [without IFMA](signatures-without-ifma.md) 256 cost only a fifth less for each. Waiting for them would delay the second hub's knowledge too.

## Three times the peak

Real machines [did not hold it](periods-on-64-machines.md). Nor did `simulate`, once the node's costs were 1.8 times those of `tunnelled` and a tenth of the time was stolen: 116 / 1,589 with hubs off duty, and 132 / 1,405 with witnesses.
A trace (`ab72709f`, `debug=1`) showed the leader keeping up for a second. Then the gateways off duty said that the relay was late, and its window closed to 128 kB. Those reports have gone since.
These runs are of `05b39666`, which lacks them, with seed 5601 and 1 s of warming.

| | p50 / p99 | Signatures a second at the leader | |
| --- | --- | --: | --- |
| As it was | 83 / 190 | 142,000 | |
| No spares, no pause of copies, and a longer wait for them | 63 / 175 | 122,000 | |
| The same, and the busiest gateways pool too | 86 / 623 | 123,000 | Each witness sends 30 MB a second. |
| The leader codes everything | 281 / 700 | 120,000 | **We expected this to win**, as it once did. Its relay and shards take 60,000 datagrams a second. |
| **Receipts put a spare off** (`5d396e54`) | 70 / 179 | 131,000 | At the peak it changes nothing that shows. |

A pool waits for the check of its signatures, and a spare does not. So a second hub that was itself behind took the first for late, and added to everyone's queue. The first one's receipts pass that queue.

**It is still at the edge.** With another seed's duties and 2 s of warming, `97570b9a` had 1,589 / 2,826, and under `rented` it saved little for seconds while its cores were idle. We did not trace that.
Even in the good runs the leader takes 2.6 of its four cores and a witness 2.3, before their hosts take any.

## On one machine

This is `scripts/benchmark --short peak-loss` on 32 threads without IFMA, with data in memory, in turn. Cells are p50 / p99 and processor seconds for a million. No run had a violation.

| Seed | `f35243aa` | `ab72709f`, with the periods that were kept | And no hubs | One more variant |
| --- | --- | --- | --- | --- |
| 5611 | 840, with 3% unsaved; 730 | 63 / 173; 727 | 66 / 151; 726 | No loss: 46 / 109; 694, against 45 / 100; 721 |
| 5612 | 55 / 129; 723 | 61 / 148; 720 | 53 / 119; 714 | No checks on the loop: 62 / 175; 719 |
| 5613 | 83 / 216; 708, with 2% stolen | 59 / 127; 703 | 62 / 136; 714 | No spare and one aggregator: 48 / 101; 694 |

**Nothing is gained there that three runs show**, and the target of 450 is far. That machine is saturated, so any work that is saved shortens the periods again. The last cell suggests that it would gain from sending nothing twice.

## What stands in the way

A witness's sends are now within a fifth of its receipts and answers. Fewer need longer cuts or one aggregator, and each costs 2 ms at p99. The rest of the cost on duty goes by bytes and signatures, and in `simulate` no function but copying takes over 3%.
