# What a follower must cost, and what it does

## The problem

On 256 machines, the five trees of `7de8819` sent shards as reliable messages. 2,000 followers had a lag p99 of 84 s, and each was sent 2.3 times the stream.
The relay was [rebuilt](carrying.md#the-relay) around parcels, with no real machines left to try it on. All figures below are simulated, one run each.

Unless a row says otherwise, a run is 4 s of `fleet` with no fault, on gigabit lines:

```sh
tidewater-lab simulate scenarios/fleet.toml --out run --seed 9303 --set network.datagram_bytes=1200 --set network.line_mbit_s=1000 \
  --set genesis.block_ms=2000 --set duration=4 --set warmup_s=2 --set 'fault=[]'
```

The measured build is `ed9c1ac` with the change of `8a9f149`. Seeds 1 and 9302 were used for tuning, mostly without that change.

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

## Catching up

A fifth of 40 followers under 20 gateways were killed for 10 s at peak, with seed 1. Each then lacked 84 MB. A trace of every request showed a page of 3 MiB about every 68 ms,
of which the line needs 40. So most were level after 2 to 2.4 s. Two were slower:

- One shared its helper with another, and its pages took 120 ms. It needed 2.9 s. Only one asker gets growing pages now.
- One got a short answer from a peer that was behind too, and waited 170 ms for the relay. One that is far behind now asks on.

Together (`8a9f149`) these took the slowest from 2.94 to 2.68 s. With 200 followers and seed 9304 it took 2.46 s. Two requests under way were not built.

## What one symbol could do

A review found both by reading, and `8cb3d16` has a test for each.

- A label that claimed 129 blocks drew a request for each, in several copies, six times over. An attempt's requests now share one datagram.
- A symbol with index 255 counted as 255 losses, so twenty of them doubled a node's parity for all its receivers. A block now counts at most eight more losses than arrivals.

## The simulator

A profile of 500 followers was flat, but for page faults, which took a fifth. Followers no longer shared any shard, since each gets other symbols of a parcel.
They now share the finished parcels and bundles (`bdcb666`), and the allocator keeps its memory, in huge pages (`ed9c1ac`). Together these took 4 s of traffic from
330 s of processor time and 11.5 GB to 172 s and 3.9 GB, on a busy machine. Sealing is 9% of the time, and was left real.
