# What would a user pick instead, and how fast is it?

A target of 50 ms says nothing until it is set beside a log that one operator could run today. So three such systems got the same job: order 40,000 tx/s, each stored on five other nodes, answer within 50 ms, survive the leader's death.
All on one VM over loopback. Times are in ms. Ranges cover three runs unless a count is given as (n).

- **Rate and latency alone set nothing apart.** With 200 transactions in a write, etcd and NATS with fsync both
  hold 40,000 tx/s at a p99 of 10-18 ms.
- **Leader death** silences etcd for about 1 s and NATS for 4-7 s.
- **Under 20% packet loss neither comes near 50 ms**, even at 200 writes/s.

So `lan` is held against etcd with batches, the strongest of them, and the claims that matter are those under loss and after a leader's death.

| Peer | Version | Set-up | Copies when it answers |
|---|---|---|---|
| etcd | 3.4.16, 3.5.16 | 9 members, fsync, default timeouts | 5 with the leader, one fewer than the target |
| NATS JetStream | 2.10.27 | file stream, 5 replicas; "sync" is `sync_interval: always`, "default" has no fsync per write | 3 with the leader |
| Mysticeti | asonnino/mysticeti 885ae9f | 10 validator processes, no fsync (its default) | BFT quorum, 7 of 10 |

## The figures to beat

The strongest peer, etcd 3.4 with 200 transactions in a write, on all 32 cores of an idle machine, three 8 s runs each
(`testing/peers/run etcd RATE --batch 200`). The sections after this one were measured on 20 cores of a busy machine.

| tx/s | p50 | p99 | Runs with p99 <= 50 |
|---|---|---|---|
| 40,000 | 4.2-4.3 | 7.4-7.6 | 3 |
| 200,000 | 2.3-2.7 | 17-42 | 3 |
| 300,000 | 2.4-3.6 | 23-73 | 2 |
| 400,000 | 2.9-3.6 | 32-126 | 1 |
| 600,000 | 5.1-33 | 107-1,172 | 0 |

## At 40,000 tx/s of 200 bytes

| Peer | Tx per write | p50 | p99 | p99.9 |
|---|---|---|---|---|
| etcd 3.4 | 1 | can't hold it: 69-77% of writes fail | | |
| etcd 3.5, machine quieter | 1 | 13-23 | 54-104 | 61-112 |
| etcd 3.5, machine busier (1) | 1 | can't hold it: 5,400 answers/s | | |
| NATS sync | 1 | can't hold it: 500-1,000 answers/s | | |
| NATS default | 1 | 1.2-2.3 | 20-28 | 28-48 |
| etcd 3.4 | 200 | 4.9-5.5 | 10-12 | 13-15 |
| NATS sync | 200 | 6.3-6.8 | 15-18 | 24-31 |
| NATS default (1) | 200 | 3.3 | 5.8 | 6.3 |

Batched figures include the wait for the batch to fill (up to 5 ms). They are the fairer stand-in for a
Raft-replicated sequencer such as op-conductor, which replicates blocks, not single transactions.

## Highest rate with p99 <= 50 ms (tx/s, coarse ladder)

Other programs shared the VM's disk and other cores, and the same rate could fail early on and pass later.
Read the first column as a floor; an idle machine may do twice as well.

| Peer | Tx per write | Passed in three runs of three (p99) | Best single pass (p99) | Missed |
|---|---|---|---|---|
| etcd 3.4 | 1 | 15,000 (17-24) | 20,000 (11) | 20,000 once; 30,000 |
| etcd 3.5 | 1 | 20,000 (27-38) | 30,000 (16) | 30,000 once; 40,000 |
| NATS sync | 1 | 1,250 (2.5-2.7) | 2,000 (7.4) | 2,000 once; 3,000 |
| NATS default | 1 | 60,000 (27-35) | 110,000 (43) | 80,000 once; 160,000 |
| etcd 3.4 | 200 | 120,000 (11-12) | 200,000 (39) | 200,000 once; 400,000 |
| NATS sync | 200 | 100,000 (10-13) | 200,000 (26) | 200,000 once; nothing higher tried |
| NATS default | 200 | not run | 400,000 (5.0) | nothing higher tried |

## Leader SIGKILLed at 40,000 tx/s, default timeouts

| Peer | Tx per write | Longest gap in answers | Tx unanswered at the end |
|---|---|---|---|
| etcd 3.4 | 200 | 944-1,037 | 37,000-41,000 |
| NATS default | 1 | 4,293-5,357 | 171,000-214,000 |
| NATS sync | 200 | 5,255-6,580 | 210,000-263,000 |

## 20% packet loss between members, each way

| Peer | Load | p50 | p99 | Within 50 ms |
|---|---|---|---|---|
| etcd 3.4 | 200 writes/s | 1,640-4,334 | 3,320 in one run; 2% and 9% of writes failed in the others | 0% |
| etcd 3.4 (1) | 40,000 tx/s, 200 per write | 65% unanswered 2 s after the load ended | | 0% |
| NATS default | 200 writes/s | 152-179 | 603-692 | 12-17% |
| NATS default | 40,000 writes/s | 1,084-2,650 | 1,939-4,636 | 0% |

No rate tried met 50 ms. Leader death under loss, and NATS sync under loss, were not run.

## Mysticeti, by its own load generator and metrics

| Offered tx/s | Round timeout | Committed tx/s | Mean, submit to commit | Within 100 ms |
|---|---|---|---|---|
| 40,000 (4) | 1 s (default) | 36,000-44,000 | 477-749 | 10-17% |
| 40,000 | 10 ms | 40,000 | 12-13 | 97-98% |
| 40,000, fsync on (1) | 10 ms | 40,000 | 15 | 98% |
| 200,000 (1) | 10 ms | 201,000 | 69 | 87% |
| 400,000 (1) | 10 ms | 445,000 (clearing a backlog) | 571 | 17% |
| 600,000 (1) | 10 ms | 463,000 | 5,718 | 0% |

With defaults each validator hit the 1 s leader timeout about once a second, also in the single-process testbed
(mean 737); the cause was not found. The 10 ms timeout suits loopback only. Its first histogram bucket is 100 ms, so
its printed p50 and p90 say nothing below that, and the table gives means. Its exact gauge, which starts at block
proposal, read p50 5.6-5.9 and p99 34-90 across validators (one 60 s run, 40,000 tx/s, 10 ms timeout). The generator
submits in bursts every 100 ms, inside the validator, so there is no client hop. Other windows were 4-5 s after 7 s.

## Method and limits

- 20 vCPUs (AMD EPYC) for all members and the client together. One ext4 virtual disk for all members, so their fsyncs
  compete; a lone 4 KiB fdatasync took 0.29 ms at p50. No network delay.
- [`testing/peers/run`](../docs/internals/lab.md#yardsticks) starts a fresh cluster for each run in a private network namespace; `--help` has examples.
  Runs are short: 2 s of warm-up, then 4-8 s measured (7-14 s with a kill). Compaction and long-run growth are not covered.
- The client is open-loop on 8 connections, times each transaction from its intended send time
  and never retries. Its pacer lagged at most 11 ms, except 19 ms in one overloaded run. Load goes to the leader, or in
  kill runs to the survivors, so gaps exclude reconnecting.
- Loss is an nftables random drop on the peer ports, set after the election. Client traffic is untouched.
  Loopback's MTU is 65,536, so one packet can carry many writes.
- etcd and NATS neither sign answers nor tolerate a lying member. Answered writes were not read back after a kill.
