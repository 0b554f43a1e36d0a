# Less arithmetic for ids, datagrams and signatures

On 32 threads of an AMD Zen 3, which has no AVX-512, `peak` at 20% loss takes 700 processor seconds for a million. In a sound run, signatures had 20% of the samples, SHA-256 3.3, AES-GCM 3.2 and erasure coding 1.5.
**Three changes should take about 4% off the whole.** That is an estimate from those shares: each change was timed only by itself.

The timings are from a shared AMD Zen 4, with the variants taking turns in one process. Separate processes differed by a third there, and once showed the second change below as a loss.

| Change | Commit | By itself | Of the whole, estimated |
| --- | --- | --- | --: |
| Ids and trees are hashed two at a time | `8c624fd0` | half the time | 1.5% |
| Senders' points are remembered | `4b72ac4d` | 5% of a user's signature | 0.8% |
| `ring` seals the datagrams | `aa31d0b5` | two fifths of the time | 1.5% |
| Gateways' tables with digits of six bits | `467ed4d7` | nothing with cold caches | not kept |

## SHA-256

Every node hashes every transaction and its tree. A round of the SHA instructions waits four cycles for the last, and a new one can start every two. So two messages at once reach the roofline.

| Median ns for a message, of 200 | One by one | Sixteen, with AVX-512 | Two, in `sigcheck` | Two, in commonware |
| --- | --: | --: | --: | --: |
| Ids, in the lab's three lengths | 227 | 118 | **116** | 230 |
| Ids, of any length from 125 to 400 | 266 | 260 | **141** | 271 |
| A tree's parents | 132 | 87 | 113 | **72** |

commonware pairs only a tree's shapes, and its sixteen lanes need equal lengths. The lab's three lengths had hidden that: with lengths as users have them, AVX-512 gained nothing.
The lanes stay for runs of eight or more, since they may well win on Intel's processors. None was at hand.

## AES-GCM

AWS-LC uses the wide AES instructions only together with AVX-512. `ring` uses them with AVX2, and has the same interface. The bytes on the wire are the same, and eight gateways of 0.6.0 ran beside eight new ones.

| Median ns to seal and open | 100 bytes | 400 | 1,175 |
| --- | --: | --: | --: |
| AWS-LC with AVX-512 hidden from it; `ring` | 502; 376 | 779; 490 | 1,666; **1,002** |
| AWS-LC with AVX-512; `ring` | 423; 414 | 604; 529 | 1,067; 1,106 |

The price is a second library of ciphers, which does not clear a session's keys from memory when the session ends. A virtual machine that hides VAES gains nothing.

## Signatures

We counted the checks in 8 simulated seconds of `peak` at 20% loss, in the hope of finding some that were made twice.

| | Checks | Of those, new to their node | In a batch |
| --- | --: | --: | --- |
| Users', for 320,000 transactions | 3,960,000 | 97% | mostly 16 to 64 |
| Receipts | 1,520,000 | 61% | mostly one certificate |
| Headers | 385,000 | 38% | |

Real nodes already pass over the receipts and headers that they have seen. So there was none to spare.

**Senders' points.** A check takes two square roots, and one finds the sender's point. A table of 16,384 keys now keeps those. A key that has come again survives one challenger, so the many that sign once displace few.
With 100,000 signatures by 3 million senders and a Zipf exponent of 1, each checked once:

| Median µs for a batch | IFMA | AVX2 |
| --- | --- | --- |
| Of 25 | 142 to 134 | 286 to 271 |
| Of 100 | 420 to 401 | 828 to 785 |

Fewer senders would gain up to a fifth, by count. The table takes 3.5 MiB. The benchmark's other rows repeat their batches and so now know every key, which is why it has a row for a stream.

**Wider tables.** Six bits save a sixth of a certificate's additions, for 7 MB more. With AVX2, eight signatures took 74 and 66 µs with warm caches, but 148 and 147 with cold ones, which is how a crowded machine meets them.

## Argued, and not built

| Idea | Why not |
| --- | --- |
| Erasure coding of several rows in one pass | At best half of 1.5%, for a kernel of our own on each instruction set |
| Decoding a parcel in place | It spares only a copy that is in the cache. The dear one is into the buffer that is kept |
| Half as many shards, twice as large | 8,000 fewer wake-ups a second, or 1%. [It cost followers 9 ms](off-duty.md#tried-and-not-kept) |
| Fewer spare symbols | Parcels are 572,000 datagrams a second, and 20% loss needs about 506,000 |
| Telling who misses whom only on a change | About 0.5%, since pings would take its place, and a restarted gateway would learn later |
