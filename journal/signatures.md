# Who checks which signatures, and with what

## The problem

A transaction's signature is checked nine times: by its gateway, the leader and seven witnesses. At 200,000 tx/s that is half
of all CPU. Nobody else checks it, since five receipts vouch for it.

## First, a library

Microseconds for a batch, best of 200, on an AMD EPYC with AVX-512 IFMA:

| signatures | 1 | 2 | 4 | 6 | 16 | 64 | 512 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| commonware, release build | 16 | 68 | 73 | 74 | 109 | 314 | 2,144 |
| the same with fat link-time optimisation | 14 | 63 | 63 | 65 | 98 | 298 | 1,936 |

So up to four were checked singly. Fat link-time optimisation took longer than all the compiling.

Without IFMA that library is about a quarter slower than `ed25519-zebra`, and the first timings happened to run on such a
machine. The choice is now made at run time. Both follow ZIP-215, and a test holds them against each other on the edge cases.

## Then arithmetic of our own

Real batches hold 1 to 40 signatures, so the library's fixed cost of 60 µs mattered more than its 4 µs for each. Certificates
alone were 12% of the CPU in `peak`, and always come from known keys.

| library | why it was not enough |
| --- | --- |
| commonware | Its curve module is private, so tables for a key cannot be built on it |
| curve25519-dalek | Its IFMA code needs a compiler flag, which `cargo install` does not pass |
| ed25519-simd | Needs AVX-512 at compile time, and has no fallback |
| aws-lc | Not ZIP-215, and no batches |

Counting multiplications promised more than twofold, so `sigcheck` was written. The choice that shaped it is to put eight
**digit positions** of one scalar in the lanes, and not eight points. No lane idles in a batch of two, a table look-up is
one permutation, lanes never compete for a bucket, and all 252 doublings happen once, on one point.

Microseconds for a batch at `7cda636`, all on the same Zen 5, in turn, with builds paused. Each is the mean over 16 batches of the best time.

| | ours, IFMA | commonware | ours, AVX2 | zebra (AVX2) |
| --- | --: | --: | --: | --: |
| 2 users | 23 | 36 | 55 | 68 |
| 6 | 28 | 67 | 83 | 139 |
| 16 | 48 | 104 | 160 | 323 |
| 64 | 150 | 321 | 515 | 1,169 |
| 512 | 891 | 2,199 | 2,723 | 7,511 |
| 512, no sender twice | 935 | 2,285 | 2,812 | 8,025 |
| 1 gateway | 6.3 | 15 | 16 | 39 |
| certificate | 15 | 68 | 41 | 139 |
| certificate, caches emptied | 65 | 142 | 104 | 188 |
| 34 votes | 90 | 207 | 309 | 671 |
| naming 1 bad of 16 | 133 | 398 | 401 | 987 |
| naming 1 bad of 512 | 2,207 | 4,580 | 8,389 | 15,215 |

The machine was shared. 512 users took from 757 µs to about 1,260 in other runs of nearly the same code, the most when
every hardware thread was busy.

| step | 64 users | 512 | kept |
| --- | --: | --: | --- |
| first version (`77e94a5`) | 182 | 1,168 | |
| one set of columns in a product, and our own reduction of scalars | 168 | 931 | yes |
| times 19 by one multiplication; the compiler had been turning the shifts into something slower | -8% | -7% | yes |
| four square roots interleaved, not two | -2% | +2% | no |

**AVX2** has no 52-bit multiplier, but two fused floating-point operations split such a product exactly. So only the
multiplier differs, and the rest is compiled twice. Inlined, one addition of points was 5,900 instructions; out of line it
was as fast within the noise, and far smaller.

### Wrong guesses

- **The count of operations** said 13 µs plus 1.6 for each. The first version cost 21 plus 2.9. The cores ran at 3 GHz and
  not 4, and the chain of doublings is bound by latency. That chain is why commonware, which halves it with half-size scalars,
  still checks a lone user's signature: ours took 24 µs against its 18.
- **Tables are not free.** A profile of 64 gateways on one machine showed 58% of the table check waiting for memory. Spreading
  the prefetches among the additions (`b6efa9f`) helped the benchmark with emptied caches by a tenth to a third in most runs, and the
  real profile not at all: 2.7% of the machine before, 2.9% after. With cold caches tables and the batch equation tie at
  about 6 to 16 signatures, so tables stop at 16. Smaller tables with a few doublings might win there, and were not built.
- Assertions on the limbs, inlined into every multiplication, made the tests take five minutes to compile.

### Estimated and not built

| idea | why not |
| --- | --- |
| a cache of decompressed keys | A root costs about 0.25 µs and half the senders would hit, less a cache miss for each look-up |
| half-size scalars in a batch | Random weights make them 192 bits, which saves 4 µs once and costs a lattice reduction for each signature |
| buckets for digits of 6 bits | At most 15% of the sum, and only from 100 to 300 signatures |
| locating one bad signature by a second, index-weighted sum | 1.9 times a good batch in place of 2.5, and worse with two bad ones |
| signing in a few µs | It needs our own arithmetic on secret keys. aws-lc and commonware tie at 7 to 8 µs; aws-lc needs no IFMA for it |

## What else a transaction costs

Every node hashes every transaction and builds each fragment's root, so across 64 gateways that rivalled the nine checks.
Hashing sixteen at a time with commonware's SHA-256, and one allocation for a tree's nodes in place of one for each level, gave
these nanoseconds for each transaction (`cargo bench -p tidewater-rules --bench fragments`):

| transactions in the fragment | 4 | 40 | 512 |
| --- | --: | --: | --: |
| id and root, before | 308 | 290 | 275 |
| after | 237 | 154 | 117 |

Thin link-time optimisation was timed on an idle 32-thread EPYC without IFMA: `peak` with 32 gateways at 20,000 tx/s, three runs
each. CPU seconds for a million transactions fell from 668 (653 to 682) to 626 (620 to 633). A clean build went from 85 s to 93. It is on.

## Fewer checks: considered, not built

**Five of the seven witnesses check each fragment.** Any five receipts then include three checkers, one of them honest, so
it is safe, and it saves two checks of nine. It fails on progress. A lying leader can get the two others to sync an invalid
fragment. Their seals then report a chain that the next leader must set aside, and with eight gateways and the liar silent
the rest are no quorum. The chain would stop for good.

**The leader trusts gateways.** One check of nine, and the first on the critical path. But one bad transaction from any gateway
would end the slot, and since forwards are not signed, each of 64 leaders would have to learn of the culprit by losing one.

**The user's gateway does not check the receipts** that it passes on, since the client does. That was 74 µs for each answer,
then about a tenth of the CPU in `peak`. But a lying collector could then make an honest gateway give a wrong answer.

[Later work](signatures-without-ifma.md) replaced the sums and the AVX2 arithmetic described here.
