# What a follower must cost, and what it does

## The problem

On 256 machines, the five trees of `7de8819` sent shards as reliable messages. 2,000 followers had a lag p99 of 84 s, and each was sent 2.3 times the stream.
The relay was [rebuilt](carrying.md#the-relay) around parcels, with no real machines left to try it on. All figures below are simulated unless they say otherwise, one run each.

Unless a row says otherwise, a run is 4 s of `fleet` with no fault, on gigabit lines:

```sh
tidewater-lab simulate scenarios/fleet.toml --out run --seed 9303 --set network.datagram_bytes=1200 --set network.line_mbit_s=1000 \
  --set genesis.block_ms=2000 --set duration=4 --set warmup_s=2 --set 'fault=[]'
```

The measured build is `ed9c1ac` with the change of `8a9f149`. Seeds 1 and 9302 were used for tuning, mostly without that change.

## The targets

Each run is the command above with its own seed and settings. "Whole" keeps the scenario's 120 s, ledger blocks and faults, so it has only the first two `--set`.
"Bursts" adds `network.loss_burst=4`. The builds are A `e66ff22`, B `92ed462` with [feeders first](#feeders-first), and C `d24ad4a` with [the whole tail](#a-tail-cut-short).
No simulated run had a violation. **The one run on real processes had.** Times are in ms.

| Target | Run | Build, seed | Figure | |
| --- | --- | --- | --: | --- |
| Lag p99 150 | No fault | B, 9323 | 112 | met |
| | No fault, bursts | B, 9323 | 152 | missed |
| | Whole | A, 9301 | 159, and 138 for those not killed | missed |
| | Whole, bursts | B, 9322 | 224, and 196 for those not killed | missed |
| | 500 followers, 6 s with a lie, bursts | A, 9314 | 348 | missed |
| Wire ratio 1.6 | The same five | | 1.48, 1.59, 1.49, 1.60, 1.62 | met but for the last |
| A proof in 500 | The last three | | 25, 29, 21 | met |
| Users' p99 within 2 | 100 followers against none, 16 s | C, 9325 | 34.3 against 33.7 | met |
| | The same, bursts | C, 9325 | 53.6 against 53.8 | met |
| The others' lag p99 250 | 400 stutter and 200 are throttled, 6 s | C, 9324 | 145 | met |
| | 100 and 50 of 500, 8 s | A, 9311 | 124 | met |
| Caught up in 3,000 | Whole | A, 9301 | 2,793 | met |
| | 100 of 500 are down, 16 s | A, 9313 | 2,989 | met |
| | The same, bursts | C, 9329 | 3,143 | missed |
| | Whole, bursts | B, 9322 | 3,710 | missed |
| Not all fetch an adopted tail | 500 followers | `d23b740` set as B, 9321 | 1 fetched over 100 KB | met |
| | 20 followers, 2 ms between zones | `d23b740` set as A, 1 to 3 | 20, 0 and 20 did | missed; C passes seed 1, as a test |
| `late-proof`: a proof in 1,000 | All of it | A, 9312, and C, 9326 | 71, 63 | met |
| | On real processes | C, 9328 | **3,177** | missed: `proof_late` |
| `fleet` simulated in an hour | Whole, on eight threads | A and B | 36 and 34 minutes | met |

```sh
--set 'fault=[{at_s=0,target="followers",count=400,action="stutter"},{at_s=0,target="followers",count=200,action="throttle"}]'
--set 'fault=[{at_s=0,target="followers",count=100,action="kill",for_s=10}]'
--set 'fault=[{at_s=2,offset_ms=1000,target="leader",action="equivocate",for_s=2}]'
--set 'fault=[{at_s=0,offset_ms=500,target="witnesses",count=10,action="slow-disk",for_s=1},{at_s=0,offset_ms=1300,target="leader",action="kill",for_s=2}]'
tidewater-lab run scenarios/late-proof.toml --out run --seed 9328
```

- 100 followers are enough to take the places at gateways. With 2,000, users' p99 was 33.8, and 54.7 in bursts, on seed 9323.
- `throttle` slows only what a follower sends. No scenario can give some followers a slow line inward.
- The time to catch up is the largest lag that was sampled. Each of 2,000 followers is sampled only every 4 s, so the true worst is somewhat more.
  In the whole run in bursts, one was also seen over 250 ms behind 10 s after its start.

**The real run.** Its 235 nodes shared 32 threads with two simulations and other work. The load went from 4 to 260, the machine was 84% busy, and followers' lag had a p50 of 8.6 s.
The four proofs reached half of all nodes within 85 ms, and nine tenths within 590. The last had them after 1.8, 0.9, 3.2 and 1.2 s, and three followers were over the promised 2 s.
None of the three was one that stuttered. Where their proofs waited was not traced. [Later runs](figures-of-0.2.0.md#a-proof-that-comes-late) on an idle machine failed too.

**The lag of 1,577 ms was the restarted followers' own.** In a short run their catching up is over 1% of all samples. With seed 9313 the p99 is 1,610 for all, and 121 for the others.
Over the whole scenario it moves to the p99.9, which is 1,794.

**A lie costs all followers about half a second.** In a trace, the liar's last two bundles took 400 ms to reach the gateways, and its successor's first ones had up to 1 MB.

**In bursts, any scenario with a lie is slower throughout.** Before the lie, users' p99 is 81 to 93 in place of 50, with followers or without. Among liars the lab's clients ask for signed notices,
which is the likely cause, and was not tested. So the whole run in bursts had a users' p99 of 112, and its uneven bundles may explain some of its lag.

### The curve

Build B and seed 9320, with `rate=[[0,4000]]`. At that rate a bundle waits up to 100 ms.

| Followers | Lag p50 / p99 | Wire ratio | Cores of a follower | Cores of a gateway | Mbit/s from a gateway | Users' p99 |
| --: | --- | --: | --: | --: | --: | --: |
| 100 | 86 / 149 | 1.75 | 0.014 | 0.11 | 33.5 | 34.0 |
| 500 | 88 / 153 | 1.74 | 0.014 | 0.11 | 33.6 | 34.3 |
| 2,000 | 97 / 158 | 1.75 | 0.015 | 0.12 | 34.2 | 33.9 |
| 10,000 | 105 / 169 | 1.75 | 0.016 | 0.35 | 37.8 | 34.2 |

A gateway's work triples at 10,000. That was not traced. All of them had started only seconds before, and a young follower meets many peers.

## The roofline

At peak the log grows by 8.2 MB/s, in a bundle of about 206 KB every 25 ms. A follower gets four parcels of each, and on average sends four.

| | Least | By | Measured, 2,000 followers | What is above it |
| --- | --: | --- | --: | --- |
| Bytes, for each of the log | 1.30 | 1.25 for the loss, and 48 bytes of headers in 1,200 | 1.48 | 0.10 is a leaf's margin. The rest is feeders' margins, top-ups and manifests, and was not split. |
| Datagrams sent, a second | 8,900 | The same | About 10,200 | The same |
| Cores | 0.073 | The simulator's costs, below | 0.091 | The extra bytes are 0.005. The rest was not split: the protocol's turns, syncs, leases, and wake-ups between threads. |
| Lag p99, ms | 84 | A beat 25, cutting 2, two legs between cities 18, a spreader's sends 15, and four hops of 6 | 124 | Top-ups, and parcels that wait for a gateway's line. Not traced. |

Of those cores, sealing and sending take 0.025, decoding and hashing the transactions 0.020, and receiving 0.010. Checking shards takes 0.007, storing 0.003, and
160 parcels each way with their wake-ups 0.007. **So the target of 0.06 is below the roofline of these machines**, even without their network stack. Large datagrams would save under 0.005.

## The designs

| | Run | Wire ratio | Lag p99 |
| --- | --- | --: | --: |
| Reliable messages, with parity that nearly always suffices | [`followers`](whole-node-simulator.md#before), at 2,000 a second | 2.78 | 162 |
| Parcels | The same, with no fault | 2.55 | 134 |
| Reliable messages | `late-proof` | 2.88 | 791 |
| Parcels | The same, seeds 1 and 9306 | 2.04, 2.02 | 555, 360 |
| Reliable messages | `fleet` on real machines | 2.3 | 84,000 |
| Parcels | The run above | 1.48 | 124 |

These pairs differ in more than the relay, and the last is not a fair one. By arithmetic, resting the fifth stripe saves a factor of 1.25, and most of the rest is parity that top-ups replace.
The steps (`35f795a`, `ae312da`, `57097ab`, `9cc7377`) were not measured one by one. [Five trees against one layer of relays](relay.md) was measured earlier.

## Coding against repair, in bursts of four

With 2,000 followers the lag's p99 is 157 in bursts, where the target is 150. `8a8e4d3` takes the settings below from the environment. These runs have 500 followers and seed 9302.

| Variant | Lag p50 / p99 | Wire ratio |
| --- | --- | --: |
| As shipped | 91 / 136 | 1.580 |
| More repair: less parity for leaves, and larger top-ups (`LEAF_THRIFT=0.7 TOP_UP_MARGIN=1.6`) | 94 / 144 | 1.567 |
| More coding for feeders, and less for leaves (`LEAF_THRIFT=0.7 FEEDER_MARGIN=2.6`) | 95 / 145 | 1.597 |
| Top-ups after 1 ms of quiet, not 2 (`QUIET=1000`) | 92 / 147 | 1.596 |
| Twice the places at gateways (`ROOTS=24`) | 90 / 150 | 1.585 |
| Gateways ask after 18 ms, not 28 (`GATEWAY_WAIT=18`) | 98 / 155 | 1.601 |

None helped, so none was kept. The guess was that shallower trees would, but the median did not move. The limit is the pair of targets: more parity would spare the top-ups
on each of six legs, and the ratio is at 1.59 of 1.6 already.

## Feeders first

`ccf581b` traces every bundle. A witness could feed its stripe 26 ms after a bundle left the leader, at the median, and any other gateway only after 40. A spreader needs about 20 ms
for all gateways, and served the witnesses first. It now also serves first those that feed its shard to followers (`92ed462`), which then take 26 too.

These runs are in bursts, with seed 9302. The first column has 500 followers for 3 s, and the last 100 for 16 s.

| Variant | Lag p50 / p99 | Wire ratio | Lag p99, and users' p99 |
| --- | --- | --: | --- |
| Before | 90 / 135 | 1.58 | 136, 51.5 |
| Feeders first (`d23b740`, `FEEDERS_FIRST=1`) | 84 / 128 | 1.58 | 126, 51.1 |
| And followers' parcels pass a gateway's that is under 20 ms old (`FEED_AHEAD=20`) | 82 / 126 | 1.58 | |
| Before, but followers ask their standby after 25 ms, not 60 (`ccf581b`, `FOLLOWER_WAIT=25`) | 90 / 134 | 1.76 | |

The third gained too little to give up the gateways' priority. What is left of the tail grows at each hop among followers: the p99 of arrival goes from 64 to 78 to 102 ms.

## A tail cut short

With feeders first, the test of a long adopted tail failed: all 20 followers fetched the same 162 KB. The change had only moved the timing. A new leader relays the tail a part at each beat, and read
each part from the chain. Its first checkpoint took the rest out of the chain, so that was never relayed. The leader now keeps what it has yet to relay (`135b559`).
A second test has near gateways, among which the checkpoint comes sooner.

## Catching up

A fifth of 40 followers under 20 gateways were killed for 10 s at peak, with seed 1. Each then lacked 84 MB. A trace of every request showed a page of 3 MiB about every 68 ms,
of which the line needs 40. So most were level after 2 to 2.4 s. Two were slower:

- One shared its helper with another, and its pages took 120 ms. It needed 2.9 s. Only one asker gets growing pages now.
- One got a short answer from a peer that was behind too, and waited 170 ms for the relay. One that is far behind now asks on.

Together (`8a9f149`) these took the slowest from 2.94 to 2.68 s. With 200 followers and seed 9304 it took 2.46 s. Two requests under way were not built.

A later trace of 40 such followers (`d23b740`, `FETCHES=1`, seed 9302) had them level after 1.8 to 2.9 s. The slowest spent 400 to 550 ms on gateways and busy peers before they had a helper.
Their pages then took about 80 ms and not 60, probably since that helper was in another city. Neither was changed, and the target is missed in bursts.

## What one symbol could do

A review found both by reading, and `8cb3d16` has a test for each.

- A label that claimed 129 blocks drew a request for each, in several copies, six times over. An attempt's requests now share one datagram.
- A symbol with index 255 counted as 255 losses, so twenty of them doubled a node's parity for all its receivers. A block now counts at most eight more losses than arrivals.

## The simulator

A profile of 500 followers was flat, but for page faults, which took a fifth. Followers no longer shared any shard, since each gets other symbols of a parcel.
They now share the finished parcels and bundles (`bdcb666`), and the allocator keeps its memory, in huge pages (`ed9c1ac`). Together these took 4 s of traffic from
330 s of processor time and 11.5 GB to 172 s and 3.9 GB, on a busy machine. Sealing is 9% of the time, and was left real.
