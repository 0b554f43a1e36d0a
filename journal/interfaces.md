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

## A crowd that reconnects

`cargo bench -p tidewater --bench cluster -- crowd` closes 15,000 connections to one gateway at once: a third each of streams, WebSockets and HTTP, each from its own address, under the default limits. Each connects again and has
one transaction saved. Meanwhile 80 regular users send 1,000 a second there, and the chain carries 40,000. All answers to both groups are verified, and none failed in any run.

**The product is still the first row.** The changes of the other two came too late to be tested with the rest.

The runs are of `8fb23807`, which has the switches, three of each in turn on an idle 32-thread AMD EPYC without IFMA. Cells are the regulars' p99s in ms, over their open connections of all three kinds.

| | The first crowd, at once | Again over 4 s | Over 1 s | At once | Dropped by the listen queue |
| --- | --- | --- | --- | --- | --- |
| Before | 112 to 785 | 10 to 330 | 13 to 149 | 41 to 441 | 4,000 to 13,000 in each round at once |
| Newcomers wait their turn, and the table of descriptors is grown ahead | 49 to 98 | 10 to 148 | 12 to 197 | 10 to 154 | 0 |
| **And four threads in place of two** | 36 to 76 | 10 to 12 | 10 to 13 | 10 to 16 | 0 |

- Each accepted connection was started at once, and the accepting task queued behind all that it had started. So the kernel's queue of 4,096 overflowed, and the regulars stood in line with the crowd. Now accepting only counts a
  connection. Another task starts four, and yields until its thread has run all else that is ready.
- The kernel doubles a process's table of descriptors as it fills, and waits for all cores each time. A node now has it grown at its start. That was not timed by itself.
- What remained was the closing, and the regulars on streams, which the loop reads, did not feel it. A close takes about 35 µs in the kernel, so two threads fall behind a peer that closes 15,000 in a row. Putting it off
  would keep the places and descriptors that the newcomers need, so that was not built. Four threads without the turns were not run.

With four threads, a crowd that comes at once is back in 0.73 to 1.02 s. A regular who opens a connection for each call cannot be told from it, and has a p99 of 360 to 540 then, 22 to 47 over 1 s, and 11 to 16 over 4 s.
**The first crowd misses the 50 ms**, on streams too, so the loop itself is held up. The cause was not found. It is also the new cluster's first load.
The gateway held 311 to 338 MiB after the first round and about 490 after the fifth, still rising by about 25 a round. That includes what it keeps of 800,000 entries. With almost no load, it rose from 232 to 360 MiB, by 12 in the last round.
Five rounds do not show where that ends.

## Every way in, again

[Performance](../docs/performance.md#clients) has the table, from the same commit and machine. The old TypeScript client (`319804e1`) ran against the same devnets. Cells give the range of three runs.

| TypeScript, a second | Before | After |
| --- | --- | --- |
| `send`, 110 bytes, 1,000 in flight | 5,600 to 6,200, at 257 to 282 µs | 17,500 to 20,100, at 134 to 151 µs |
| The same, one at a time | 166 to 211 | 227 to 263 |
| `ordered`, 110 bytes | 8,300 to 8,800 | 10,500 to 11,000 |
| `send`, 6,000 bytes | 183 to 260 | 197 to 291 |
| `send`, 128 KiB | 83 to 101 | 104 to 163 |

The profile gave signing 23%. A quarter went to the failover's two `AbortController`s and to a stack trace for an error that nobody saw, and an eighth to copies and random numbers around the signing. Without those, the main
thread took 125 µs a send in place of 173 to 206, on a busy machine. Signing on the platform's threads took it to 69 to 76. An ordered sender cannot do that, since each transaction holds the hash of the one before, signature included.
Lone sends that keep coming now open the stream too.

**Waits beyond `saved`** each held a call, so `send --pipe --wait final` made 30 a second. Now only the waits of the four oldest fragments ask. A final promise has the headers up to its checkpoint, so it holds the evidence for
every later fragment too, and no node had to change. The pipe makes 1,010 to 1,050, which is its 1,024 in flight for each checkpoint. Rust makes 2,060 to 2,240 with 2,000 in flight. A block's evidence serves one fragment, so `settled` takes a call for each.

**What stands in the way:**

- A payload over 4 KiB takes two calls through `fetch`, one of them to tell a slow line from a silent node. So at 6,000 bytes, TypeScript's `send` has a tenth of its ordered sender's rate, at 5 to 7 ms each. That is now the worst gap.
  A second stream for large ones would close it, and needs that same test of life.
- One `tidewater send` still takes 10 ms. `tidewater --version` takes 3.6, and saving 2. Three quarters of its processor time lie outside the program's own code, and no function has over 2.2% of it. Nothing was changed, since `--pipe` serves those who send often.
