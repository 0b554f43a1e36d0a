# The relay in a thin stream, under loss, and beside idle keys

All figures are from single runs of `simulate`, in ms.

## A thin stream

A bundle waited for 100 ms or 128 KiB, so gateways saw an entry some 50 ms before any follower. Publishing at every beat would leave half a beat, and was refused before, since a tiny bundle goes whole from the leader to each gateway.

With `d93d5167` an entry leaves at once after a pause, and otherwise within four round trips. Only one bundle in 90 ms goes whole to many. The others are halved and spread, which costs the leader 6 sends and not 53.

| Lag from being saved, p50 / p99 | Before | After | Wire ratio | Cores of a follower |
| --- | --- | --- | --- | --- |
| `lan`, 20 a second | 19 / 108 | 0 / 17 | 12.4, 16.2 | 0.003, 0.004 |
| 300 | 49 / 107 | 9 / 22 | 3.5, 4.8 | 0.004, 0.008 |
| 4,000 | 50 / 106 | 14 / 24 | 1.5, 2.2 | 0.011, 0.017 |
| `fleet` with 100 followers, 300 a second | 65 / 120 | 41 / 76 | 5.5, 6.1 | 0.008, 0.009 |

These had a least period of 20 ms. It is 18, to leave some room under the aim of 15 at the median.

## Spare shards under loss

On real machines in bursts of loss, a gateway sent 270 Mbit/s, and the tunnels could not carry that. Each bundle had a quarter more shards than needed, and each shard enough parity to need no top-up.
`cfe69b62` takes the variants from the environment. The runs are 3 s of `fleet` with 32 followers and tunnelled costs.

| In bursts of four | Mbit/s from a gateway | Its cores | Top-ups that it asks for | Lag p99 | Users' p99 |
| --- | --: | --: | --: | --: | --: |
| Spare shards at once | 246 | 0.373 | 37 | 125 | 75 |
| In reserve (`LEAN=1 MARGIN=1`) | 223 | 0.362 | 164 | 133 | 75 |
| And four large shards (`FEW=1`) | 219 | 0.355 | 122 | 135 | 74 |
| And a leaf's parity (`MARGIN=0`) | 212 | 0.353 | 256 | 140 | 75 |
| **Single losses** | | | | | |
| Spare shards at once | 175 | 0.322 | 15 | 98 | 52 |
| In reserve (`LEAN=1 MARGIN=1.2`), kept as `a42e62ee` | 157 | 0.312 | 90 | 101 | 51 |
| And four large shards | 160 | 0.310 | 65 | 109 | 51 |

Large shards take twice as long to spread, so they add lag for next to nothing. The simulated tunnels do not collapse, so whether a tenth less helps users is not known.

## Keys that forward nothing

| Option | Why not |
| --- | --- |
| Starved followers complain, and take the place | One address could then put out every honest relay. Argued, not built. |
| Places rotate | The same, and the trees never settle. Argued, not built. |
| The parent asks for a shard back (`2d9cd7b6`) | Kept. Nobody can accuse another, but a key that answers only its parent passes. |

Requests count when they are sent, by key and by address, so leaving before the verdict or changing keys does not help.

## The fleet after these changes

The whole `fleet` was not run. These runs have its three faults within 16 s, in place of 120, so their tails are mostly the faults'. A fifth of the followers are down for the first 10 s.
They had gigabit lines, blocks of 2 s, and the relay of `6b2f5c8c`. No earlier build ran them. Neither had a violation, so every follower ended with the whole log.

| | 2,000 followers, single losses, seed 9401 | 300, bursts of four, seed 9402 | Aim |
| --- | --: | --: | --- |
| Lag p99 of those not killed | **226** | **254** | 150; 200 |
| Of all | **1,933** | **1,851** | |
| Wire ratio | 1.54 | **1.68** | 1.6 |
| The slowest proof | **997** | 20 | 500 |
| The largest lag, which is about the time to catch up | 5,383 | 3,650 | 10,000 |

`late-proof`, simulated whole, had its slowest after 65.

## The fleet on `8cab1771`

```sh
tidewater-lab simulate scenarios/fleet.toml --out fleet --seed 9401 --set duration=16 --set warmup_s=4 \
  --set network.line_mbit_s=1000 --set genesis.block_ms=1000 --set genesis.claim_blocks=1 --set 'fault=[
    { at_s = 0, target = "followers", action = "kill", count = 400, for_s = 10 },
    { at_s = 2, offset_ms = 1900, target = "leader", action = "kill", for_s = 10 },
    { at_s = 6, offset_ms = 1000, target = "leader", action = "equivocate", for_s = 2 }]'
```

That takes 14 minutes on four shared cores. The run in bursts has seed 9402, `followers=300`, 60 of them killed, and `network.loss_burst=4`. Neither had a violation.

| | 2,000 followers | 300, in bursts | Aim |
| --- | --: | --: | --- |
| Lag p99 of those not killed | **224** | **278** | 150; 200 |
| Of all | **1,733** | **1,855** | |
| Wire ratio | 1.54 | **1.68** | 1.6 |
| The slowest proof | **996** | 20 | 500 |
| The largest lag | 5,043 | 3,220 | 10,000 |
| Users' p50 / p99 | 34 / 84 | 39 / 162 | |

The late proof is not traced. It comes just when the ledger's next block does, so perhaps some follower had it only from the ledger.

## A proof for a follower that has just restarted

The first guess for that late proof was a restart. It is wrong, since no follower restarts near the lie in the run above, but it led to another fault. These runs have 16 gateways, 300 followers, 100 transactions a second, the fleet's network and seed 1. Sixty followers come back just before a leader lies.

| They restart before the lie by | The slowest proof (`21972fd2`) | With a patch (in `0b0cc8f2`) on `ffde3399` |
| --- | --: | --: |
| 1,000 | 27 | |
| 200 | 788 | 124 |
| 10 | 665 | 284 |

A new follower is in nobody's sample, so the flood misses it. It then waits up to 400 ms to compare headers, and as long again for its peer to repeat the proof. The patch makes the first ten comparisons 100 ms apart, and answers a caller at once.
Its two halves were not measured apart, and its test was not run. The whole is not applied, since it takes one seed of `hogs_are_served_and_delay_nobody` from a p99 of 49.7 to 50.4, over that test's 50. The mean of the sixteen seeds stays 45.7. [Its second half is](bugs/restarted-follower-gets-a-proof-late.md).

## The lag after a fork

With 200 followers on 40 real machines, 132 of the 218 samples over 250 ms, among followers that had not restarted, were in the second after a fork. The first guess was a gap that all had to fetch.
The samples point to a burst. Nothing was saved for 236 ms, and then 14,000 entries in 140 ms, of which 5,000 at once. Most followers stood at the old end of the log for 350 ms more. Their interfaces dropped packets in that run, but when is not known.

Simulated machines with no limit on their lines have the pause but not the lag. With 20 gateways, 100 followers, tunnelled costs and 3 s around the fork, the lag's p99 is 166. On lines of 700 Mbit/s it is 255, and on 450, which also overloads saving, 423. The real second had 500.

`19b03d1b` takes two variants from the environment. These runs have lines of 700 Mbit/s with queues of 27 ms, and seeds 1 to 3. Their pauses were shorter, 91 to 164.

| | Followers | Lag p99 | Users' p99 |
| --- | --: | --- | --- |
| Bundles of up to 1 MiB, kept | 60 | 167, 181, 204 | 231, 201, 373 |
| Smaller bundles (`BUNDLE_KIB=192`) | 60 | 156, 163, 164 | 221, 289, 182 |
| And paced (`PACE_KIB=256`) | 60 | 156, 176, 203 | 238, 303, 187 |
| Bundles of up to 1 MiB, kept | 200 | 199, 197, 248 | 220, 206, 191 |
| Smaller bundles | 200 | 237, 202, 239 | 240, 202, 220 |

What smaller bundles gain with 60 followers is gone with 200. The backlog's bytes must pass the lines however they are cut, so a shorter takeover is the next thing to try.
