# How the log reaches 10,000 followers

## The problem

At peak the stream is 220 KB every 25 ms. Sent straight to 2,000 followers that is 140 Gbit/s, so followers must relay,
with no coordinator, with none sending over about three times the stream, and with a fifth of them dead or hostile.
Messages cost more CPU than bytes do (about 90 µs for a small one to a sleeping process on the test machine), which
rules out hundreds of packet-sized shards with a tree each.

The figures here are of the first version. [Later](follower-cost.md) small bundles were cut in two, and the fanout became 8.

## Three shapes, all built

Commit 4df275d has all three behind `Config::design`; the example takes `--design`. They share the signing, leases and
search. The figures come from `crates/relay-sim`, which `7de8819` still had, with seed 1, 20% loss, 64 gateways and 12 KB bundles. A fifth of the
followers fail as measuring starts. "Never" means that over 1% of deliveries were missed.

| Shape | Followers | p99, no fault | p99, dead | p99, withholding | Missed, worst | Most sent | Received | Messages a bundle |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Five stripe trees | 2,000 | 54 ms | 69 ms | 71 ms | 0.06% | 3.0x | 1.37x | 5.4 |
| Five stripe trees | 10,000 | 58 ms | 83 ms | 87 ms | 0.04% | 3.2x | 1.37x | 5.4 |
| One layer of relays | 2,000 | 54 ms | 74 ms | 88 ms | 0.08% | 9.3x | 1.37x | 5.4 |
| One layer of relays | 10,000 | 56 ms | 115 ms | 118 ms | 0.07% | 26.8x | 1.37x | 5.4 |
| One tree of whole bundles | 2,000 | 124 ms | never | never | 25% | 3.1x | 1.01x | 1.2 |

With 220 KB bundles, 8 gateways and 1,000 followers, the trees gave a p99 of 79 to 120 ms and missed nothing. One layer
filled its relays' 1 Gbit/s uplinks: a median of 288 ms and 7% missed with no fault at all.

**One layer** saves a hop that turns out to be worth 5 ms at the median, and its relays' load grows with the followers.

**Whole bundles** are much the cheapest, in bytes and in messages. But every repair on any link above a follower adds
to its lag, where four of five stripes hide it. And a follower with one parent has nothing to compare it with, so it
cannot tell a withholding parent from a quiet leader. This is the plain form of the design. Announcements from spare
parents would cure the misses, at the price of the messages that it saves; that was not built.

**Five trees** won. Each follower relays in one stripe only, so its whole allowance gives a fanout of 10 in place of 2,
and 10,000 followers are at most four relays below a gateway.

## Smaller choices

- **Four and one, by exclusive or.** One parity shard is what 1.3 times the stream allows at five messages a bundle,
  and it needs no Reed-Solomon library. It is too little alone: with a fifth dead, 26% of followers lose two parents.
  Two things make up for it. A relay rebuilds its own stripe from the other four, so a failure stays one level deep,
  and a follower asks for the shard that it lacks after 40 ms.
- **All five hashes in each shard,** in place of a Merkle path. That is about 64 bytes more, and lets a node relay and
  check a shard that it rebuilt. Without the check, a leader with wrong parity could get honest relays banned.
- **Gateways in groups of 16.** Whole bundles straight from the leader cost it 67 times the stream, against 9.7. They
  are faster (p99 16 ms against 50 ms at 20% loss), so bundles up to 3,000 bytes go that way. With 25 of 64 gateways
  killed and half a second to notice, the groups gave a p99 of 71 to 89 ms over six seeds (113 ms with 220 KB bundles,
  one seed). Four seeds missed nothing. Two missed 0.12% and 0.15% of the next 5 s, as happens when all five relays of
  a group are dead. Announcing each bundle to every gateway would close that, for 56 more messages a bundle from the
  leader; it is left to the protocol's fetching.

## What was wrong at first

- **One-way peer samples.** The guess was that steady introductions would put each follower in about 11 samples. The
  mean was right, but well-known peers got most introductions and dropped them soonest. With 1,000 followers the
  least known was in one sample, or none after a fifth failed, and floods missed a node in 3 of 30 runs. Since 827b4e1
  the links are mutual, and no flood in the runs behind these tables missed a node.
- **Small bundles to gateways as bulk messages.** With one path, the 5% that need a repair set the p99: 71 ms. As urgent
  messages they take 8 ms.
- **Headers are not free.** The plan said 1.25 times the stream received. Each shard's 280 bytes make that 1.37 at
  12 KB and 1.71 at 3.1 KB, where the busiest follower sends 3.4 times.

## What the simulation leaves out

CPU time, bursts of loss and the transport itself: a bulk message needs a repair with chance 5%, each independently.
Signatures are replaced by a hash. Each figure is from one seed. Misses come in clumps, since one unlucky relay starves
its subtree for a few hundred milliseconds: 2,000 followers with a fifth withholding missed 0.000% in one run and
0.062% in a later one, after a change to the samples had altered the random draws.

The curve in the manual is from 1034547. In four of its six runs with 100 followers the flood missed one node. Every follower was in at least six
samples, so it was probably a gateway, which this model reaches only through samples. A real gateway sends a proof to all the others.
