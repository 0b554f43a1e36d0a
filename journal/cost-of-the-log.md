# What it costs a node to get the log

## The problem

In `peak`, 53 of 64 gateways have no duty, and each took about 0.3 core against a roofline of 0.06. [The profile](profile.md) blamed wake-ups, copies, page faults, the duplicate table and spare shards.
Under overload, gateways also fetched what the relay was still bringing.

Real processes ran on four threads of a Xeon with IFMA, with their disks in memory, while builds filled the other 28. Each figure is one run.
**Their processor times differ by a tenth from run to run, which is more than most gains here.** Counts and `simulate` are exact. Times are in ms, and an mcore is a thousandth of a core.

| Change | Commit | By itself | Kept |
| --- | --- | --- | --- |
| Shards that fill a send | `cd8fca1e` | 2% less simulated processor time | yes |
| Spare shards in reserve | `cd8fca1e` | a further 1.6%, and 7% fewer bytes sent | yes |
| Waiting for a slow relay | `cfed2a9d` | 71% fewer bytes fetched under overload | yes |
| Letting a gateway's relay finish its bundles first | `ec66b4c5` | not measured | yes |
| No hand-overs on the way in | `fbacd144`, `f06c69c8` | 30 fewer wake-ups a second; no gain in processor time shown | yes |
| A duplicate table of 8-byte cells | `4fd49b1e` | 0.1 µs a transaction; the old one took 0.48 on another machine | yes |
| Members' signatures checked once | `0db4d2be` | signatures fell from 9.2% to 8.3% of the samples | yes |
| A filled fragment keeps its tree, and decoding clears no buffer | `efc66db4` | not measured | yes |
| Freed memory returned once a minute | `2f84c38e` | about a quarter fewer page faults | yes |
| Huge pages | `0bf15039` | 5% less processor time, 96% fewer faults | no, `b1bf0418` |

## Fewer sends for a bundle

A bundle at the peak has 220 KB. It went as ten shards of 28 KB, of which eight were needed, so each gateway sent and received 400 a second. One send carries 54 datagrams, so four shards of 55 KB do.

Spare shards cannot simply go. One dead spreader would then leave every gateway short, and all would ask each other. But a spreader is a receiver too, so it sees whether the data shards arrive.
It keeps its spare one until it misses another. That takes no new message, and the leader need not guess.

| `fifth-gone`, its first 12 s, simulated | Processor seconds for a million | Mbit/s sent by all gateways | Followers' lag, p50 / p99 | Users' p99, and near a handoff |
| --- | --: | --: | --- | --- |
| Ten shards | 453 | 5,246 | 43.5 / 114 | 57.3, 63 |
| Five | 444 | 5,155 | 46.5 / 119 | 57.7, 71 |
| Four, and one in reserve | 437 | 4,789 | 46.1 / 120 | 57.7, 68 |

Those ran on `b1bf0418` with temporary switches. **Large shards cost followers 1 to 3 ms at the median**, since a spreader's sends each take twice as long.
On real processes the lag was lower than at the start, 48 / 89 against 57 / 108, but that pair differs in much else.

Both changes apply only where under 1% is lost. With parity a large shard takes two sends anyway, and there the spare ones are needed. `uneven`, at 5% loss, gave the same figures with and without them.
Large shards also need a gigabit line, on which spreading one takes 22 ms.

## Waiting for the relay

A gateway hears at once what is saved, and it fetched that after 70 ms. On a starved machine the relay often takes longer, so the bytes came twice. Only gateways with a duty need such haste.
If the relay has left no gap, it is slow, or the leader has failed and its successor will publish the rest.

| 28 gateways on four threads, offered 5 MB/s | Fetched, Mbit/s | Sent | Followers' lag, p50 / p99 | Users' p50 |
| --- | --: | --: | --- | --: |
| Before | 327 | 1,595 | 329 / 846 | 2,163 |
| After | 95 | 1,226 | 116 / 582 | 1,761 |

So some bytes still come twice. In that run up to 16 of the 28 had a duty, and those fetch as before. `failover`, simulated with 24 gateways, had a longest gap of 95 against 89, and the same p99.
A simulated flood showed nothing either way: its gateways hardly fetch, since each has cores of its own.

A node with several gaps asks for one at random, and is sent all that lies below it. Asking for the lowest was begun and dropped, since each gap would then cost a round trip and another wait for the relay.

## Memory

| 14 gateways at 5 MB/s | Faults a second | mcore | Largest, MB |
| --- | --: | --: | --: |
| Small pages | 1,319 | 241 | 222 |
| Huge pages | 48 | 229 | 286 |
| Later code | 862 | 200 | 216 |
| The same, never returning memory | 623 | 210 | 175 |

Huge pages were the largest single gain, and they are out again. Here one took 0.23 ms to fault in, and 0.29 at the 99th percentile. But the profile met hosts that need 30 to 50 µs for each fresh 4 KiB,
where one fault would stop the loop for 20 ms. No such host was at hand. `MIMALLOC_ALLOW_THP=2` turns them on, and is worth trying on machines that own their memory.

A thread that touched and freed 14 MiB four times a second was meant to take those faults. It took 20 of 174, and cost 1.8 mcore. It was not committed.

The remaining faults are mostly growth, since a gateway keeps a minute of ids and these runs were shorter.

## Wrong guesses

- **The hand-overs.** A follower's `bundles` thread took 15 mcore, which looked like the cost of waking it. It was the decoding, and moved with it: at 25,000 tx/s a follower took 45 mcore before all these changes and 49 after.
- **The copies.** All copying in a follower's receiving thread is a tenth of its time, and a quarter of that is the lab's wrapper. Entries could share their bundle's buffer for 2% more,
  but a lying leader could then pin 8 MiB with one small fragment.
- **Long turns.** In 8 s of eight gateways at 25,000 tx/s, returning memory took 14 ms in all, and finalizing, pruning and growing tables under 10 each.

## What is left

A follower's profile is flat. At 20,000 tx/s it takes 39 mcore, of which the lab's polling and wrapper take about 7.

| Of a follower's time | |
| --- | --: |
| SHA-256 of ids and trees | 11% |
| Writing the log | 11% |
| Copying | 10% |
| Headers' and receipts' signatures | 7% |
| Scheduling | 5% |
| Allocation | 5% |
| BLAKE3, and decryption | 3% each |

On duty, signatures are a third of all, at 5.7 µs a transaction. The arithmetic was not changed. By count, keeping busy senders' keys decompressed would gain under a tenth.
Each batch pays about 20 µs for its doublings, so fewer and larger batches gain more.

A thin stream still waits up to 100 ms for its bundle. Publishing at every beat would give four times the bundles, and a small one goes whole from the leader to each gateway, which slow lines cannot bear.
