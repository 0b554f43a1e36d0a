# Cheaper signatures, and where the processor's time goes

## The problem

On 32 threads without IFMA, signatures took 11 of the 20 busy threads with 16 gateways at the peak, and 15 in `triple`. The aim was 300 processor seconds for a million transactions in `peak`.
**That is missed: it takes about 640.** Checks became 1.6 times cheaper without IFMA, and no cheaper with it.

"Zen 3" is an idle AMD EPYC of 32 threads with AVX2. "Xeon" is an Emerald Rapids with IFMA whose other threads were busy, so there the variants took turns.
No AMD processor with IFMA was at hand.

## The roofline

In additions of points, of eight field multiplications each, a signature by a new key costs this in a batch of under 200.

| | Before | Now |
| --- | --: | --: |
| Square roots for R and A | 46 | 46 |
| Multiples of the points | 16 | 9 |
| A times its factor | 64 | 42 |
| R times its weight | 32 | 25 |
| Sum | 158 | 122 |

With AVX2 an addition is about 1,250 vector operations for four lanes, and a Zen 3 does four a cycle. So with the hash a signature needs 10,000 cycles, or 3.3 µs at 3 GHz. It takes 6.5 on one
thread, and about 10 on each of a core's two. With IFMA it is 14,000 operations at two a cycle, or 2.7 µs at 2.6 GHz, against 3.6 at best.

## What was built

**Sparse weights.** The keys need 252 doublings anyway, so a weight can be as long for nothing. It has 25 digits of 1 or -1, and its 125 bits of chance lie in their signs and gaps. R then needs no multiples.
The first estimate of how many draws fit was 72%, and the test found 61%.

**Sparse digits for keys.** One position in six has a digit, in place of one in four. Lanes cannot share such digits, so each position gets a list, and each lane adds up one list.

**Four lanes on AVX2.** The chain of doublings had computed eight and used four.

**Floats all the way.** Limbs stay signed floats, and the high halves of a column are summed by the fused operations themselves. A product is 134 operations in place of about 180.
The compiler added 45 loads and stores to one product and 750 to an addition, whether inlined, called or fenced by empty assembly. So the columns are assembly.

**SHA-512 in lanes**, and an engine for AVX-512 without IFMA.

| µs for a batch on the Zen 3 | 1 user | 2 | 16 | 64 | 256 | 512 | 2,048 | 1 gateway | 6 | 1 bad of 64 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Before | 43 | 67 | 215 | 711 | 2,185 | 3,453 | 11,252 | 20 | 54 | 1,449 |
| All the above, `1749f3fa` | 32 | 37 | 136 | 466 | 1,566 | 3,054 | 11,494 | 13 | 42 | 823 |
| Rows fetched ahead, `d1b1fbd1`, undone | 32 | 37 | 140 | 484 | 1,602 | 3,167 | 12,437 | 13 | 43 | 855 |
| Buckets again above 192, `a0a030f9` | 32 | 37 | 137 | 486 | 1,593 | 2,768 | 8,792 | 13 | 43 | 843 |

Each of the last two rows is from another host, so the 3% for which fetching ahead was undone may be the host's. It gained nothing.

The steps within `1749f3fa` were timed on the Xeon, and not committed one by one. These are their times against the old code's in the same run.

| With AVX2 | 2 users | 64 |
| --- | --: | --: |
| Sparse sums, four lanes and SHA-512, on the old field | 0.58 | 0.87 |
| With floats, as the compiler orders them | 0.56 | 0.69 |
| With floats in assembly | 0.61 | 0.71 |
| The same with AVX-512 | 0.67 | 0.50 |

So the assembly saves a tenth of the instructions, and showed no gain in time on that machine. The Zen 3 ran only the assembly.

## With IFMA it is a tie

| Median µs on the Xeon | 2 users | 16 | 128 | 512 | 1 gateway |
| --- | --: | --: | --: | --: | --: |
| Before | 43 | 115 | 744 | 2,283 | 14.7 |
| Sparse sums | 42 | 120 | 740 | 2,809 | 14.5 |
| And products in five chains, with 9% fewer operations | 45 | 125 | 756 | 2,868 | 15.7 |
| And squares with limbs doubled first, `2910f55d` | 47 | 127 | 765 | 2,921 | 17.1 |
| And four roots at once | 47 | 126 | 768 | 2,912 | 17.1 |
| Kept: sparse sums, with buckets above 192 (another run: 43, 118, 740, 2,289 and 14.3 before) | 43 | 124 | 751 | 2,220 | 14.4 |

Counting operations promised a quarter. But there a multiplication is so cheap that gathering rows and listing digits take all that the sparse sums save. The old code picked a multiple with one permutation.
Every variant with fewer operations had longer chains of them, and lost.

## Checked once, and known to be

A transaction or a list of entries carries a private mark that only the check sets (`7d63e95d`). The safety core checks whatever lacks it, so a caller's mistake costs time and nothing else.
A separate type would have had to run through every message and queue. The price of the mark is that the compiler does not notice when one is lost. In a simulated `triple`, all 68,268 filled outlines had it.

A gateway on duty also no longer checks its own users' transactions a second time. By count that is one check of nine in `lan`, and nothing in `peak`. The look-ups take 0.05 threads there and 0.17 in `triple`.
One pair of `lan` runs showed no gain: 265 processor seconds for a million before and 278 after. In profiles, checks of others' transactions fell from 4.0 threads to 3.5.

Outlines are filled piece by piece, and a draft looks its ids up together (`7adeaad7`). Those functions took about 0.2 of the loops' 5 threads in `triple`, and the profile shows no clear change.

## The whole system

`dad89fc6` and `4b64cc34` ran in turn on one Zen 3, for 12 s each. Much else changed between them, so the gains are not the signatures' alone.

| | Processor seconds for a million, before | After | p50 / p99 in ms, before | After |
| --- | --- | --- | --- | --- |
| `lan` | 341, 345, 342 | 272, 277, 264 | 7.3 / 34, 7.4 / 29, 6.9 / 26 | 5.8 / 25, 6.0 / 52, 5.4 / 18 |
| `peak` | 728, 656 | 640, 638 | 85% and 96% saved | 74 / 264, 73 / 239 |
| `triple` | 215 | 209 | 807 / 9,798, with 99% saved | 333 / 6,423 |

`triple` now bears 120,000 a second with a p99 of 74 to 180, and collapses in the burst of 200,000. The other runs were as long, on several hosts.

| | Processor seconds for a million | p50 / p99, ms |
| --- | --- | --- |
| `lan` before, one run | 338 | 7.2 / 28 |
| `lan` after, three runs | 265 to 278 | 5.8 to 6.2 / 24 to 33 |
| The same, four runs under a profiler | 269 to 282 | 6.0 to 6.9 / 21 to 49 |
| `triple` after, three runs under a profiler | 206 to 209 | all saved in two, with a p99 of 5 to 6 s |
| `peak` after, with 0.6% of the time stolen | 628 | 74 / 261, all saved |
| `peak` after, with 0.7, 6 and 9% stolen | 601 to 688 | 93 to 99.7% saved |
| `peak` on `8de522b7`, three runs | 638 to 743 | 86 to 99.8% saved |

`8de522b7` had once saved all of such a run, and no later commit had. That was chance. `peak` needs all that this machine has, and once it falls behind, the backlog is in memory that the host has yet to supply.
Clearing such pages took 2.8 threads in two collapses, and under 0.11 in a sound run at 25,000 tx/s. Huge pages did not prevent a collapse.

| Threads in that sound run, of 24 | |
| --- | --: |
| Users' signatures | 4.1 |
| Members' signatures | 1.9 |
| Waking and switching in the kernel | 2.8 |
| The relay's receiving thread, with its share of those | 4.1 |
| The `api` threads, which include the ledger's replicas | 1.8 |
| The lab and its delay lines | 2.4 |
| Allocation | 0.8 |
| Copying | 0.7 |
| SHA-256 | 0.6 |

Free signatures would leave `peak` at about 480. The rest is flat, and follows the number of messages among 72 nodes.

**The tail of `lan` is unexplained.** For 40 to 600 ms at a time, one gateway's loop takes 2 to 4 ms for each reading and turn, and its users wait 20 to 40. It happens to leaders and witnesses, and no function stands out.
No loop was blocked for 4 ms, and one waited that long for a core.

## Estimated and not built

| Idea | Why not |
| --- | --- |
| Send each x with the transaction | It saves 38% of a check on any processor, for 64 more bytes on 207. Half of x as the denominator of a fraction would do, for 32. The leader's line is the scarcer |
| Keep senders' multiples | A batch already merges its repeated senders, so 1,024 tables would save 5% with Zipf senders |
| Half-size scalars | A third of a lone check, which is under 1% of `peak` |
| Gateways' tables with six bits | 15% of those checks, for 11 MB in each process |
| Weights of 80 bits | 8%, but it changes the chance of passing a bad signature |

## All engines side by side

`cargo bench -p tidewater-rules --bench signatures`. These are the best times in microseconds, with warm caches, on one thread. Users are drawn from 3 million with a Zipf exponent of 1.
The Intel Xeon (Emerald Rapids) was busy with other work, and the AMD EPYC (Zen 3) was idle.

| Signatures | 1 user | 2 users | 16 | 64 | 512 | 1 gateway | 6 gateways | 64 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Xeon, IFMA | 27 | 40 | 101 | 282 | 1,563 | 12 | 25 | 273 |
| Xeon, AVX-512 | 45 | 53 | 132 | 369 | 2,079 | 15 | 34 | 385 |
| Xeon, AVX2 | 42 | 51 | 163 | 515 | 3,300 | 16 | 50 | 733 |
| EPYC, AVX2 | 32 | 37 | 137 | 486 | 2,768 | 13 | 43 | 456 |

- Signing takes 10 µs.
- A certificate has six signatures with seven witnesses, and eight with ten. Six take about 70 µs when every cache is cold.
- Finding one bad signature makes a batch cost about twice as much. A batch of only bad ones costs 35 to 60 µs for each.
