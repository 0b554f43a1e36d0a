# Timing the interfaces

[client-api.md](client-api.md) times the API with nothing behind it. That cannot show whether one way in is much slower
than another on a working chain, or what a big payload, a busy neighbour or a restart costs. This does:

```sh
cargo bench -p tidewater --bench cluster -- 40000
```

It starts eight gateways, a follower and a ledger with 1 s blocks, on loopback. The figures are from commit `b1fde1a`, three
runs on a 32-core AMD EPYC (Zen 3, without AVX-512 IFMA) virtual machine that ran nothing else.

## Submitting

One transaction at a time goes through each interface in turn. Cells give the range of the three medians, then the
slowest wait, in ms. A run has about 10 waits a cell at 10 tx/s and 41 to 53 under load, which is too few for a p99.
Everything was saved, the background load included.

| load | payload | binary stream | WebSocket | HTTP | `tidewater send` |
| --- | --- | --- | --- | --- | --- |
| 10 tx/s | empty | 2.2-2.8, 4.7 | 2.4-2.9, 4.6 | 2.7-3.0, 3.6 | 9.7-10.5, 12 |
| 10 tx/s | 128 KiB | 6.7-7.3, 8.9 | 7.8-7.9, 10 | 8.1-8.3, 9.6 | 18.2-19.5, 21 |
| 40,000 tx/s | empty | 10.2-11.2, 21 | 10.1-11.0, 18 | 11.0-11.2, 19 | 18.8-19.3, 28 |
| 40,000 tx/s | 128 KiB | 10.5-12.1, 28 | 11.7-12.8, 22 | 12.0-13.4, 43 | 24.7-26.2, 37 |
| the same, half from one sender on this gateway | empty | 11.2-12.6, 22 | 11.7-12.3, 25 | 11.6-11.8, 23 | 20.1-21.3, 32 |
| 40,000 tx/s, 10,000 idle streams on this gateway | empty | 11.1-12.0, 21 | 11.7-12.5, 20 | 11.3-12.7, 24 | 23.8-23.9, 32 |

The three network interfaces are within about 1.5 ms of each other, so the choice among them is one of throughput and
convenience. The command's wait also holds starting a process, asking for the slot, signing and verifying. The 10,000
streams were opened one after another in 3.2 to 3.4 s. Ten thousand connections that all send were not timed.

## Reading and restarting

These ran after the load had ended, on a log of about 760,000 entries.

| | three runs |
| --- | --- |
| verified range reads, entries a second | 523,000 to 529,000 |
| verified subscription from index 0, entries a second | 469,000 to 480,000 |
| a wiped follower catches up, entries a second | 696,000 to 729,000 |
| a killed follower is ready again | 0.16 s |
| a killed gateway is ready again | 1.25 to 1.42 s |

Catching up runs at 17 times the peak rate. Two earlier runs, at `af10b12`, read 522,000 and 615,000 entries a second by
range and 429,000 and 544,000 by subscription; they ended before the catch-up through a mistake in the benchmark.

## What is left

No interface stood out enough to change. Two gaps remain:

- 64 gateways at 1 tx/s took 3.6 cores in all (`peak` with `--set rate=1 --set followers=0`, one run at `af10b12`), against
  a target of 2. That includes the lab's wrapping of each node for delay.
- In one run on a machine crowded with other work, 128 KiB payloads beside 4,000 tx/s waited up to 400 ms, and 226 of
  36,000 background transactions were not saved. It did not recur on the quiet machine, and the cause was not found.
