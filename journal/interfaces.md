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

## Again, with streams read in rounds

`2cf0cb0` and `dabf6c7` in turn, three runs each, on an idle 32-thread AMD EPYC. Between them lie [the gatherer](gathering.md), a faster
verifier and changes to the saving path, so the gain is not the API's alone. Cells give the range of the medians in ms, before → after.

| load | payload | binary stream | WebSocket | HTTP | `tidewater send` |
| --- | --- | --- | --- | --- | --- |
| 10 tx/s | empty | 2.5-2.7 → 2.2-2.3 | 2.5-2.6 → 2.1-2.3 | 2.7-2.9 → 2.4-2.9 | 8.9-9.6 → 9.0-10.7 |
| 10 tx/s | 128 KiB | 5.8-6.4 → 4.8-5.6 | 6.2-6.7 → 5.8-6.6 | 6.6-7.5 → 6.1-6.7 | 15.2-17.5 → 15.8-16.2 |
| 40,000 tx/s | empty | 9.6-10.7 → 5.6 | 9.7-10.1 → 5.3-5.7 | 9.8-11.0 → 5.7-6.0 | 17.9-19.4 → 14.0-14.2 |
| 40,000 tx/s | 128 KiB | 8.9-10.2 → 7.1-8.0 | 9.6-11.3 → 7.5-8.6 | 10.9-11.4 → 7.8-8.8 | 22.1-24.3 → 20.9-21.6 |
| half from one sender on this gateway | empty | 9.4-10.7 → 5.4-6.3 | 10.3-11.5 → 4.9-5.5 | 10.5-11.0 → 5.3-6.1 | 18.6-19.1 → 13.7-14.9 |
| 10,000 idle streams | empty | 9.2-10.5 → 5.7-6.3 | 9.4-10.9 → 5.4-6.3 | 9.9-10.7 → 6.0-6.8 | 22.2-23.2 → 17.7-19.6 |
| half through 10,000 streams (new) | empty | 6.8-7.5 | 5.8-6.6 | 6.0-6.7 | 18.8-19.3 |

| | before | after |
| --- | --- | --- |
| verified range reads, entries a second | 564,000 to 597,000 | 544,000 to 611,000 |
| verified subscription, entries a second | 533,000 to 551,000 | 453,000 to 560,000 |
| a wiped follower catches up, entries a second | 764,000 to 769,000 | 921,000 to 923,000, which is 23 times the peak rate |
| a killed gateway is ready again | 0.86 to 1.21 s | 0.77 to 0.95 s |
| a killed follower is ready again | 0.16 s | 0.11 to 0.16 s |

The benchmark now times the background load too. 20,000 tx/s through one stream have a p50 of 6.0 to 6.8 ms and a p99 of 10.5 to 11.4. Through
10,000 streams they have a p50 of 7.1 to 7.9, and a **p99 of 22, 55 and 24**. The cause was the benchmark. It started its clock and
then 10,000 readers, so its own sending was 54 to 62 ms late at first. On a machine with IFMA, the p99 was 38 and 45 that way, though no wait after the first 200 ms
passed 15. With the readers started first (`cfda342`), one run gave 5.8, beside 4.5 through one stream.

On an idle machine without IFMA, nine runs at `3faf5c0` gave 14 to 17.

**Catching up had become slower than its target of 400,000 entries a second.** In those nine runs a wiped follower took 141,000 to 259,000, whether
`ledger.follower_read_bytes_per_s` was 64, 128 or 1,024 MiB. This log's entries lie in about 15 slots, which a follower left to its peers, and a gateway
had come to serve followers at 4.8 MB/s instead of 24. Both rules protect a chain from a crowd of followers. But the replicas now pace followers
themselves, so the first could give way: a follower turns to the ledger from 4 slots behind, and the pace is 128 MiB a second, since 64 allows only about
320,000 entries. One run on a busy machine then gave 466,000. The runs on 997 machines had the older values.

## What is left

Two gaps remained after the first runs:

- 64 gateways at 1 tx/s took 3.6 cores in all (`peak` with `--set rate=1 --set followers=0`, one run at `af10b12`), against
  a target of 2. That includes the lab's wrapping of each node for delay.
- In one run on a machine crowded with other work, 128 KiB payloads beside 4,000 tx/s waited up to 400 ms, and 226 of
  36,000 background transactions were not saved. It did not recur on the quiet machine, and the cause was not found.
