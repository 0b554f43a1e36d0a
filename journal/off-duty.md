# What a node off duty can be spared

## The problem

At the peak the 53 gateways off duty take 57% of all processor time: 0.24 core each, against a roofline of 0.055. About half of that is taking in the log. A follower took 0.17 core on rented machines.
The guess was that the relay's many sends and wake-ups make most of it, and that fewer, larger ones would halve it.

**That guess was wrong, and the targets are missed.** What is kept removes a few percent of the samples, and shows no gain in a whole run.

## Where the time goes

64 gateways do not fit four cores, so the node's own code was sampled with `perf` while `simulate` ran `peak` on `f35243aa`. That leaves out the kernel, signatures, the store and the API, and mixes all roles.

| Share of the samples | |
| --- | --: |
| Hashing a bundle's ids and trees, and copying its entries | 7.0% |
| Filing the ids in the duplicate table | 5.9% |
| Receiving and opening the datagrams of shards and blocks | 4.6% |
| Putting shards and bundles together | 5.4% |
| Sending shards on | 1.9% |
| Watching headers and receipts for lies | 4.4% |
| The protocol's polls, which follow the turns and not the log | 18.9% |
| Links, both ways | 16% |

Real processes agreed that the profile is flat. Among 20 gateways at 2,000 transactions a second, one off duty was switched in 1,432 times a second: 517 for its loop, 282 for the API and the ledger, 196 for the relay's datagrams and 157 for the lab's delays.
`scripts/profile` now prints those counts.

## Kept

| Change | Commit | By itself |
| --- | --- | --- |
| A bundle is decoded from its shards where they lie. A batch of plain datagrams and a message of several blocks are each copied once less. | `6b7b6bcb` | The first two copies were 1.7% of the samples |
| The watch for lies searches from the newest entry | `6b7b6bcb` | That search was 1.3% |
| A turn looks at all peers' wishes only near the schedule's end, and at a checkpoint only when its vote is due | `443469bf` | Those were 1.3% and 1.0% |
| The transport rests while any long send arrives piecemeal, where the relay asked for that, and only for parcels | `6b7b6bcb` | None in `simulate`: a follower took 0.093 core before and 0.094 after. It is less plumbing. |
| A spreader looks at its line every 900 µs, not 500 | `443469bf` | 0.247 to 0.246 simulated core, for 1 ms of lag |
| Gateways compare headers every 400 ms while the log grows, not 100 | `443469bf` | 15 messages a second fewer, by arithmetic |
| Datagrams that a card hands over one by one are merged into batches | `50b7d3ce` | With receive offload turned off, a follower's samples in sessions and clocks fell from 268 to 190, of 4,000. Its whole time, 75 and 78 thousandths of a core, shows nothing. One pair, at 3,600 datagrams a second. |

## Tried, and not kept

Single simulated runs of `peak` with seed 5. Times are p50 / p99 in ms.

| Variant | A gateway's cores | Followers' lag |
| --- | --: | --- |
| Bundles every 25 ms (`6b7b6bcb`) | 0.247 | 55 / 74 |
| Every 50 (`FULL_KB=400`) | 0.246 | 75 / 104 |
| And in four shards of two sends each (`MOST=4 LOOK=900`) | 0.254 | 88 / 124 |
| At 20% loss on tunnelled machines (`443469bf`) | 0.312 | 66 / 149 |
| With four large shards in place of eight (`FEW=1`) | 0.309 | 75 / 142 |
| At 100 a second and 20% loss (`d31c31ae`) | 0.032 | 27 / 83 |
| With every tiny bundle whole from the leader (`87785902`), which adds 10% to its datagrams | 0.031 | 24 / 113 |

Longer chunks do not make a follower cheaper either (`87785902`, `CHUNK=`). With 4, 8 and 16 fragments in each, 30 followers on tunnelled machines at 20% loss took 0.105, 0.106 and 0.104 core. With 2 ms between zones, and so more fragments, they took 0.107, 0.104 and 0.105.

## On 32 threads

`peak` with its data in memory, for 6 s, on a quiet machine without IFMA. The four ran in turn with seeds 88001 to 88003, and none had a violation. The last three rows are `eb6846e4`.

| | Wait p50 / p99, ms | Processor s for a million | Stolen, % |
| --- | --- | --- | --- |
| Before (`694e8968`) | 1,708 / 8,372 with 17 unsaved, 60 / 116, 53 / 101 | 728, 680, 696 | 2.6, 1.0, 0.7 |
| What is kept | 71 / 164, 57 / 115, 49 / 101 | 664, 688, 696 | 5.6, 1.0, 0.3 |
| Bundles every 50 ms (`BUNDLE_MS=40`) | 60 / 125, 45 / 96, 49 / 104 | 671, 684, 695 | 1.7, 0.1, 0.7 |
| Every 75, and the receiver rests for 5 ms after a shard (`BUNDLE_MS=65 REST_US=5000`) | 63 / 151, 40 / 93, 41 / 93 | 656, 681, 688 | 5.3, 0.1, 0.1 |

The machine is saturated, so what is saved is spent on more turns, and only the wait can show a gain. The first run's collapse was not traced, and is no evidence for these changes.
The last row has the lowest waits, by 8 ms or more at the median, but it also met the least theft. So even a third of the bundles leaves the p99 near 100.
Neither variant is kept: followers would lag by 30 ms more at least, and that rest would set off needless top-ups under loss.

## Argued, and not built

- **Whole bundles from a neighbour, or over the followers' streams.** Each gateway still receives each byte once, and on average sends it once. It would save three arrivals in four and the shards' hashes, about 5% by arithmetic, and blocks would add reports.
  One dead gateway would then cost all below it a whole bundle, and the shards must stay for 0.5.0 anyway.
- **No duplicate table off duty.** It covers 32 slots, and a gateway has a duty in about every sixth. So each id would only be filed later, and admission looks there too.
- **Checking only a bundle's last header.** A header's hash leaves out its signature, so a lying leader could have every node store and serve bad ones.
- **Checking a shard's hash only if its bundle fails.** It needs a way back from the decoder to the relay, for about 1.5%.

## What stands in the way

- **The bytes.** By the simulator's measured costs, receiving, opening, hashing, storing and passing on 8.8 MB/s takes 0.07 core, and filing the ids up to 0.046. No shape of the relay changes those.
- **The datagrams.** At 20% loss and 1,200 bytes a node needs at least 9,550 a second, and a follower is sent about 11,000. Only larger datagrams would cut that much: `datagram_bytes = 1450` by 18%.
- **The loop's turns,** which follow a gateway's own users and not the log.
