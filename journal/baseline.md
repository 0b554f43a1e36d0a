# The baseline

The baseline is commit `06853d5`: the first version that ran whole, before any work on speed. Later figures are set
against it. It passes `lan` as written. **It does not carry `peak` at 40,000 tx/s** on the machine below, so `peak` and
`failover` were also run at 12,000, where it passes both.

## Method

A 32-core virtual machine that ran nothing else, with an AMD EPYC of family 25 (Zen 3). That processor lacks AVX-512
IFMA, so signatures took the portable path, which is several times dearer. Release builds and default settings. Each run
alternated with a run of a later commit. Every run that was made is listed. Times are in ms.

```sh
cargo build --release -p tidewater -p tidewater-lab
target/release/tidewater-lab run scenarios/lan.toml --out /tmp/lan    # --set duration=.. --set rate=.. as in the tables
```

## Runs that passed

In each, everything offered was saved, with no violation. Settled p99 was 12.1 to 12.6 s.

| scenario | tx/s | seconds | p50 | p99 | p99.9 | p99 near a handoff | longest gap | cores a gateway | most MB |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `lan` | 40,000 | 30 | 52.4 | 358 | 559 | 206 | 66 | 3.01 | 286 |
| `lan` | 40,000 | 8 | 52.5 | 282 | 364 | 171 | 52 | 3.03 | 234 |
| `lan` | 40,000 | 8 | 45.2 | 346 | 468 | 318 | 64 | 3.03 | 229 |
| `lan` | 40,000 | 8 | 43.1 | 217 | 278 | 211 | 95 | 3.02 | 217 |
| `lan` | 40,000 | 6 | 53.9 | 379 | 461 | 278 | 109 | 3.00 | 210 |
| `lan` | 40,000 | 6 | 50.6 | 316 | 415 | 361 | 57 | 3.01 | 214 |
| `lan` | 12,000 | 6 | 7.6 | 14.6 | 17.9 | 16.0 | 8 | 2.76 | 123 |
| `peak` | 12,000 | 40 | 80.4 | 200 | 287 | 305 | 170 | 0.38 | 205 |
| `failover` | 12,000 | 44 | 75.3 | 392 | 543 | 698 | 320 | 0.39 | 219 |

## `peak` at 40,000 tx/s

Three runs of 10 s, each offering 400,367 transactions. The gateways took 24 to 28 cores and the lab about 2.

| saved | refused | longest gap | violations |
| --: | --: | --: | --- |
| 0 | 139,749 | 21,152 | `unsettled`, `saving_not_resumed` |
| 59,771 | 130,806 | 590 | none |
| 15,745 | 195,373 | 14,751 | none |

Both violations are about progress: the chain had not recovered 10 s after the load ended. No run showed a wrong answer.
`capacity`, and `failover` at its full rate, were not run, since `lan` and `peak` already filled the machine.

## etcd in turn

etcd 3.4.16 with nine members, fsync on and default timeouts, at 40,000 tx/s of 200 bytes with 200 in a write. The client
was open-loop and timed each transaction from when it was due. Six runs of 8 s, each just before a run of `lan`:

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| p50 | 5.7 | 5.1 | 5.1 | 5.1 | 5.1 | 5.2 |
| p99 | 14.7 | 10.6 | 11.0 | 11.9 | 11.9 | 12.6 |

So on this machine the baseline's p99 in `lan` is about 30 times etcd's.

## A later set, on a busier host

Three more runs of 8 s at 40,000 tx/s alternated with commit `cddab25`. Other tenants of the host took over 100
CPU-seconds from the baseline's first and third runs, and from the second of `cddab25`.

| | baseline | `cddab25` |
| --- | --- | --- |
| etcd just before, p99 | 20.7, 11.0, 11.9 | 10.9, 12.1, 12.4 |
| `lan` p50 | 1,348, 99.8, 66.3 | 15.8, 24.8, 15.0 |
| `lan` p99 | 6,652, 881, 569 | 57.3, 69.9, 40.4 |
| `lan` refused | 74, 0, 0 | 0, 0, 0 |
| `peak` saved, of 319,800 | 40,616, 1,147, 0 | 319,338, 143,002, 319,800 |
| `peak` p99 | endless | 8,110, endless, 6,357 |
| violations, all in `peak` | `saving_not_resumed` in each, `unsettled` in one | none |

## What it pointed to

Cutting the rate of `lan` by 70% cut the gateways' CPU by only 8%. The likely cause is that a
lighter load makes more and smaller fragments, and each costs its receipts, its certificate and its wake-ups on every
gateway. The first cost to attack was therefore the one for each fragment, not the one for each transaction.
