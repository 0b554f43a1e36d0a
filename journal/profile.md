# Where do a node's processor time, bytes and waits go?

**Problem.** [A bare program](shapes.md) with the same pattern of messages waits half as long as `4dcba72`. This profile was to show whether patches could close that gap.

**Answer: no.** At 40,000 tx/s, cost follows the number of messages and syncs far more than the number of transactions. Disks take 45% of the wait on one machine, and a gateway on duty
uses about four times its roofline. Of [twelve patches](#patches-tried), only those that drop a sync shortened the wait clearly, and each of those weakens a promise as it stands. Removing two thread hops gained 5%.
Cutting more often, which looked like a free gain, lost 18%. So the saving path is to be rewritten as one loop with one sync.

**M** means measured, **S** counted in `simulate`, and **E** estimated. Paths are under `crates/`, and their lines are those of `4dcba72`.

## Method and limits

Runs had 12 virtual cores (AMD Zen 5) and one virtual disk. Other programs shared the host and the disk, so unchanged `lan` runs gave a p50 of 9 to 16 ms, and once 30. **Trust shares and paired ratios, not absolute tails.**

- **Profile:** `perf` stack samples, sorted by each gateway's role at that moment.
- **Trace:** timestamps and counters added to the nodes.
- **Paired:** patches switched every 0.7 s inside three runs, for 18 or 19 rounds each.

Nothing was timed on separate machines. The patches are experiments, checked only by the lab, which found no violation. They, the trace and the
benchmarks are one patch to `4dcba72`, which `git show 813d3957:journal/profile.patch` prints. `TW_P` names the patches to switch on, and `TW_CYCLE` those to alternate.

## Findings, ranked by gain

### 1. The two extra syncs cost about 40% of the median wait

Removing both took p50 from 11.2 to 7.2 ms; the median paired ratio is 0.56 (M). Each guards something, so this is a decision about promises.

| Part of the wait in `lan` (M, trace of 3,040 transactions) | Mean, ms | Slowest 1% |
| --- | --: | --: |
| Check, and wait to forward | 0.55 | 3.3 |
| To the leader, and its check | 0.82 | 2.2 |
| Wait for the cut | 1.39 | 1.9 |
| To the deciding witness, and its checks | 1.80 | 3.2 |
| **Wait for the busy writer** | 0.42 | 2.0 |
| **First sync** | 1.02 | 2.6 |
| **Confirming sync** (`store/src/flush.rs:162`) | 0.89 | 2.4 |
| **Back to the protocol** | 0.18 | 0.3 |
| Receipts to the gateway | 0.68 | 2.2 |
| **Promise sync** (`node/src/outlets.rs:107`) | 1.86 | 6.0 |
| Writing the answer | 0.08 | 0.1 |
| Total | 9.68 | 26.3 |

The lab's median is 0.8 ms higher, since the trace starts after the sleep in `api/src/gather.rs:95`.

The sync stage is the first four bold rows, 2.5 ms. It is two rounds of write (0.26 ms) and flush (0.51 ms), behind a writer that is busy 59% of the time (M). Eight gateways ask one disk for 7,900 flushes a second. Only 6% of journal syncs grow the file.

The promise sync uses the slowest method below, a buffered append (`node/src/promises.rs:125`). It takes 1.15 ms. The rest is mostly waiting for the previous batch and two thread hops.

| This disk, 24 KiB (M, median of three benchmarks) | 1 writer, p50 ms | 8 writers, p50 / p99 | CPU, µs |
| --- | --: | --: | --: |
| Direct overwrite, no flush | 0.15 | 0.30 / 0.9 | 56 |
| Direct overwrite, `RWF_DSYNC` | 0.26 | 0.55 / 1.9 | 76 |
| The same through io_uring | 0.29 | 0.59 / 1.8 | 55 |
| Direct overwrite, `fdatasync` | 0.29 | 0.61 / 1.9 | 79 |
| The same, then a confirming block | 0.44 | 0.88 / 2.3 | 124 |
| Direct append, `fdatasync` | 0.43 | 0.75 / 1.6 | 139 |
| Buffered append, `fdatasync` | 0.54 | 0.75 / 1.6 | 172 |

The disk has one queue and no write-through command, so no interface avoids the flush. With such a disk for each gateway, removing both syncs would save only about 1 ms (E).

### 2. Messages and wake-ups take most of the processor

On duty at 40,000 tx/s, sleeping and waking cost more than users' signatures. Hashing, encryption and erasure coding together take under 5%.

| Thousandths of a core (M, profile) | Leader, 40k tx/s | Witness, 40k | Off duty among 24, 20k | Follower, 40k | Witness, 120k | Raft leader, 120k |
| --- | --: | --: | --: | --: | --: | --: |
| **Total** | **962** | **869** | **260** | **80** | **978** | **132** |
| Futex, timers, scheduling | 200 | 197 | 39 | 14 | 137 | 22 |
| Users' signatures | 171 | 145 | 10 | 0 | 318 | 0 |
| Other signatures | 19 | 23 | 13 | 3 | 10 | 2 |
| Copying, allocation | 116 | 90 | 33 | 14 | 106 | 10 |
| Protocol logic | 90 | 66 | 23 | 2 | 93 | 0 |
| Transport, lanes, relay | 83 | 70 | 30 | 11 | 55 | 0 |
| Kernel send and receive | 79 | 73 | 18 | 4 | 54 | 22 |
| Store | 59 | 98 | 29 | 8 | 58 | 23 |
| Duplicate detection | 26 | 18 | 5 | 0 | 39 | 0 |
| Hashing | 20 | 19 | 9 | 8 | 35 | 25 |
| Encryption | 27 | 15 | 8 | 3 | 21 | 0 |
| Erasure coding | <1 | <1 | <1 | <1 | <1 | 0 |
| Page faults and the rest | 72 | 55 | 43 | 13 | 52 | 28 |
| *Thread* `net-receive` | 327 | 193 | 80 | 31 | 137 | |
| `transactions` | 123 | 202 | 3 | 0 | 440 | |
| `promises`, `promise-syncs` | 120 | 115 | 50 | 0 | 47 | |
| `protocol` | 103 | 76 | 25 | 0 | 124 | |
| `gather` | 94 | 91 | 32 | 0 | 87 | |
| `store-write` | 12 | 129 | 8 | 9 | 68 | |
| `net-send` | 86 | 22 | 5 | 0 | 43 | |
| *System calls a second* (M, kernel trace) | 20,600 | 18,200 | 5,900 | 1,000 | | 2,200 at 40k |

120,000 tx/s was the highest rate tried with all checks on. It nearly filled the cores, and one run in five collapsed. The profiled one had a heap touched in advance and a stated line of 10 Gbit/s.

| Thousandths of a core (M, profile) | 64 gateways, idle | `peak` with 24, idle | 5,000 tx/s | 20,000 tx/s |
| --- | --: | --: | --: | --: |
| Leader | 238 | 159 | 573 | 661 |
| Witness | 96 | 87 | 485 | 500 |
| Off duty | 52 | 49 | 185 | 260 |
| Follower | 33 | 33 | 36 | 63 |

Four times the load costs a witness almost nothing more, because batches grow. Off duty, about 0.16 core is fixed once there is traffic, and a transaction adds 5 µs. On a follower it adds 1.2 µs (E, fitted). `peak` includes the lab's wrapping.

- A `lan` gateway wakes 7,000 to 10,000 times a second, an idle one 450, and a follower 430 (M, context switches). A wake-up costs 30 µs of CPU and 40 µs of delay (M, benchmark).
- A transaction makes **about 12 thread hops**, or more through a collector (E, from the traced threads).
- The leader checks 13 signatures a batch, at 4.2 µs each. Batches of 128 cost 2.4 (M).

Fewer threads that each finish a batch could save 0.3 to 0.5 core on duty (E). Removing two hops gave only 5%, so this needs a redesign.

| Passes over each log byte | Leader | Witness | Off duty | Follower | Raft leader |
| --- | --: | --: | --: | --: | --: |
| SHA-256 for ids (M, counters) | 1 | 1 | 1.1 | 1 | 1 |
| Merkle trees over the ids (M) | 1 | 1.9 | 1.2 | 1 | 1 |
| SHA-512 / BLAKE3 (E, code) | 1 / 2 | 1 / 0 | 0 / 1.3 | 0 / 1 | 0 / 2 |
| Sealed or opened | 7 (M, `lan`) | 1.5 (M) | 3 (E) | 1.1 (M) | 0 |
| Copied in user space (M: `memcpy` bytes at two loads) | 20 (E) | 6 (E) | 11 (M) | 7 to 10 (M) | 1 to 3 (M) |

### 3. The protocol's lock saturates first

| Leader's lock, `node/src/pump.rs:187` (M, profile and trace) | 40k tx/s | 120k | 250k, without users' signatures or flushes |
| --- | --: | --: | --: |
| Cores used under it | 0.21 | 0.26 | 0.39 |
| µs a transaction | 5.3 | 2.2 | 1.6 |
| Share of the time held | 42% | | 79% |

On these crowded cores it is held for twice its CPU time. That gives a ceiling near 300,000 tx/s, or 630,000 with a core to itself (E). Each transaction from a gateway's own users adds 1.4 to 2.1 µs (M, regression over gateways).

| Under the lock at 250k (M, profile) | µs a transaction |
| --- | --: |
| Duplicate look-up and insert, `protocol/src/gateway/seen.rs:89,102` | 0.48 |
| Hashing dealt shards on a witness, `protocol/src/dealing.rs:136` | 0.13 |
| SHA-256 on the leader, mostly the tree, `rules/src/fragment.rs:42` | 0.11 |
| Cloning each transaction to read its size, `protocol/src/gateway/mod.rs:281` | 0.08 |

Next comes `net-receive`, whose cost follows arriving sends. On a tunnelled network it will come first (E).

### 4. Overload feeds itself

**Retries are dear.** Each repeated transaction gets its own task and store read (`api/src/stream.rs:311`). Outside the cache, that decodes and hashes a whole fragment (`store/src/evidence.rs:22`). In a collapse at 250,000 tx/s, the API threads took 0.38 core against 0.05 in a sound run (M). Answer repeats a fragment at a time.

**Fetches add to the relay.** Finding 6 shows that.

**One machine misleads at high rates.** At 200,000 tx/s, `lan` writes 680 to 760 MB/s to a disk that takes about 940 (M). So 400,000 cannot work here. Memory that the host has reclaimed costs 30 to 50 µs for 4 KiB (M, benchmark). In one collapse, page faults were 47% of the CPU under a witness's lock.

### 5. Settlement is held up by turns and a sleep

**A gateway that declines its turn does not post** (`settle/src/post.rs:73`), and nobody stands in. In one traced run, two lost turns left the ledger without a post for 4.2 s. Five of the six runs with a turn lost to stutter had a settlement p99 of 4.3 to 7.5 s. The other 44 that did not collapse stayed under 3.9 s (M). This probably explains much of the 23 s seen at 200,000 tx/s (E).

**The archive sleeps 1 ms for each 256 KiB while holding its lock** (`ledger/src/archive.rs:173`). It writes 106 to 111 MB/s (M), which is 1.9 µs a transaction, or 520,000 tx/s with no gaps. The serial check of a piece (`ledger/src/upload/mod.rs:246`) takes only 0.4 to 0.5 µs a transaction (M).

### 6. Calm traffic is 1.4 times the minimum

The minimum is 65 Mbit/s a gateway. The 193 seen in `peak` is 2.9 times the log, and comes with overload. An overloaded run here reached 2.5 times, mainly by adding answers to fetches.

| Mbit/s sent by the mean gateway of 64 | Calm, quiet costs (S) | Calm, tunnelled costs (S) | Overloaded, 25 Mbit/s offered (M) |
| --- | --: | --: | --: |
| Relay | 73.1 | 72.9 | 36.3 |
| Pieces and their copies | 12.6 | 4.7 | 3.6 |
| Outlines and fragments | 1.1 | 7.7 | 0.9 |
| Collectors' answers | 3.5 | 2.0 | 0.1 |
| Receipts | 0.8 | 0.3 | 0.0 |
| **Answers to fetches** | 0 | 0 | **16.1** |
| Dealt shards | 0 | 0 | 1.9 |
| Framing and the rest | 4.1 | 3.2 | 3.7 |
| Total | 95.2 | 90.8 | 62.6 |
| Sends a second, whole set | 336,000 | 88,000 | 57,000 |

The relay sends 1.34 times what its receivers need, mostly for spare shards (`relay/src/spreading.rs:35`). Sends matter more. With quiet costs, each gateway on duty gets 19,500 pieces a second (`protocol/src/gateway/outbox/streams.rs:228`). At 80 µs each, that would be 1.6 cores (E).

## Roofline

| Unit cost (M, benchmarks; a transaction has 207 bytes) | |
| --- | --- |
| User's signature, in batches of 1 / 16 / 128 / 512 | 17.6 / 3.2 / 2.4 / 1.6 µs |
| Id / Merkle tree / prefetched duplicate table | 86 / 41 / 14 ns a transaction |
| AES-GCM / BLAKE3 / parity / copy / CRC / disk write | 0.23 / 0.23 / 0.12 / 0.07 / 0.02 / 0.31 ns a byte |
| Loopback send + receive, of 1 / 54 datagrams | 4.2 + 0.9 / 7.1 + 3.2 µs |
| Signing / wake-up / sync | 9 / 30 / 80 µs |

The model has 64 gateways, 330 fragments a second, one sync on each witness, today's signature checks, and no loss.

| Role (E) | µs a transaction | Fixed cores | Cores, 40k / 400k | Today, 40k (M) / 400k (E) | Least Mbit/s out, 40k / 400k |
| --- | --- | --: | --- | --- | --- |
| Leader | 0.5 + signature | 0.12 | 0.23 / 1.0 | 0.96 / 2.6 | 66 / 660; 11 times that if it carries all pieces |
| Witness | 0.3 + signature | 0.13 | 0.24 / 0.9 | 0.87 / 2.6 | its users' pieces, receipts and answers |
| Off duty | 0.5 | 0.04 | 0.06 / 0.24 | 0.36 (E) / unknown | 65 / 650 |
| Follower without children | 0.33 | 0.01 | 0.02 / 0.14 | 0.08 / 0.5 | 0 |
| Raft leader | 0.4 | 0 | 0.02 / 0.16 | 0.07 / 0.33 | 132 / 1,320 |

Every role receives 66 or 660 Mbit/s. On a tunnel, those datagrams add 0.06 or 0.57 core, and each 1,000 arriving sends a second add 0.08 (E).

## Patches tried

| Patch to `lan` (M, paired) | p50 ratio (quartiles) | CPU ratio | Note |
| --- | --- | --: | --- |
| Answer before the promise sync | **0.66** (0.59 to 0.82) | 0.93 | A crash can lose the record for a claim |
| No confirming sync | **0.83** (0.75 to 0.93) | 1.02 | Damage to the last sync looks like a torn one |
| Both | **0.56** (0.53 to 0.64) | 0.94 | A round's median p99 fell from 23.5 to 16.4 ms |
| Promises in a prewritten direct file | 0.95 (0.78 to 1.06) | 0.99 | Within noise |
| Take leftover turns and promise syncs on the same thread | 0.96 (0.80 to 1.09) | 0.95 | 20% fewer wake-ups |
| Only the user's gateway checks signatures | 1.04 (0.80 to 1.11) | 0.87 | Unsafe, and no quicker |
| Cut every 0.4 ms (`protocol/src/gateway/round/leader.rs:67`) | 1.18 (1.06 to 1.34) | 1.10 | Worse |

| Other patches (M, one or two runs each way) | Result |
| --- | --- |
| Archive writes a piece whole, with no sleep | 108 to about 260 MB/s; a post takes half the time |
| Duplicate table with 8-byte slots and prefetch, still comparing whole ids | Leader 0.62 to 0.29 µs a transaction, witness 0.41 to 0.18; 8 to 14% less CPU under the lock |
| Prewritten journal and promise files | 35% fewer bytes written; no visible change in the wait |
| Heap touched at the start and never returned | Page faults fell from 0.04 core to almost none at 250k; no clear change in the wait |
| A stated line of 10 Gbit/s | Nothing at 120k |
