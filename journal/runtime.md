# Threads around the protocol

On a LAN a transaction crosses three network legs and one sync, and at each node it changes threads on the way in and out. A
wake-up was taken to cost 50 µs, against a target of 3.5 ms at the 99th percentile. So the question was how few threads a
message can pass through while slow work still stays out of the way of votes.

## Who takes the protocol's turn

| design | a vote's path |
| --- | --- |
| own thread | receiving thread, checking thread, protocol thread |
| helpers (chosen) | receiving thread, checking thread, which then takes the protocol's turn if nobody else has it |
| inline votes | as helpers, but the receiving thread checks votes and takes the turn itself |

Commit 21ed57f has all three, chosen by `TIDEWATER_DESIGN`. They were measured at a3fb7b1, on 32 cores that other work kept at
a load of 85 to 210.

Running them in turn showed nothing. Three runs of helpers at 4,000 tx/s had medians of 4.8, 12.8 and 26.8 ms. At 40,000 tx/s,
on slightly older code, the medians of eight runs ranged from 7 to 600 ms, and one run gave no figures; its logs were not kept.
So three clusters of 8 gateways ran side by side, under the same disturbance, at 200 tx/s for 8 s, three times:

| design | wake-ups a transaction, whole cluster | cores a gateway | median, ms | p99, ms |
| --- | --- | --- | --- | --- |
| own thread | 113, 114, 115 | 0.183, 0.180, 0.193 | 13.2, 13.4, 11.9 | 40, 72, 32 |
| helpers | 97, 94, 94 | 0.173, 0.172, 0.185 | 11.3, 13.5, 11.5 | 33, 72, 40 |
| inline votes | 81, 80, 81 | 0.160, 0.158, 0.171 | 12.5, 13.7, 12.3 | 38, 58, 36 |

Helpers save a sixth of the wake-ups and about 5% of the CPU. No difference in latency was shown: waiting for a core drowned it.

Inline votes save another 8%, and were still not chosen. That rests on arithmetic, not on a run. A leader that cuts a fragment
every 400 µs gets 17,500 receipts a second. At 21 µs or more each, they would take over a third of the one thread that also
decrypts every forwarded transaction, and they could never be batched. Messages without a signature are cheaper than a wake-up at
any rate, so those do run on the receiving thread. So do shards on a follower, which has no votes to delay.

With helpers, a thread other than the protocol's often moves the next deadline. A condition variable would need a wake-up for
that, so the protocol's thread sleeps on a `timerfd`, which any thread can set. A helper takes one turn and then leaves the rest to
that thread, so the journal's writer or an API thread is never captured by a busy protocol.

## Lanes instead of priorities

One pool with priorities still makes a vote wait when every worker is inside a 512 KiB fragment, about 12 ms of signatures. Separate
lanes with their own threads need no scheduler, and a thread that is never needed is never started, which matters with 500 nodes on a
machine. The receiving thread must pick the lane without decoding, because decoding a fragment hashes it. The sender therefore
names the lane in the first byte, and the decoder drops a message that named the wrong one.

## What went wrong

- The runtime first paced disk reads for followers by a setting of its own, 200 MB/s. The protocol already limited them, to far less,
  so the setting could never act. It was removed in b14612b.
- A node that skips ahead to a checkpoint builds a new state machine, which numbers its syncs from the start. A notice still on its
  way for the old machine would then vouch for records that are not synced. The driver offsets the numbers and drops older ones.
- Idle cost was expected to be a matter of threads. At 25d8420, 64 idle gateways took 5.1 cores on the busy machine, against a target
  of 2, and each received about 490 messages a second. The count of messages is what has to fall.

## Stopping without a gap

Ten gateways were restarted in turn, each by SIGTERM while it led, under about 250 tx/s through a client that fails over. Each finished
its slot, stopped about 1.7 s after the signal, and was ready 0.26 s later. Two such runs had no takeover and no lost transaction. The
longest time without an answer was 90 ms in the first and 18 ms in the second, at a load of about 80; the cause of the 90 was not found.

## Ports

A port that the kernel picks comes from the range that outgoing connections use, so one of a cluster's own connections can take it
while its node restarts. Local clusters take ports from 16384 to 32767 instead, in random blocks of 64. Listening on a block's first port
claims it: that needs no lock file, works across users, and ends with the process. A stopped devnet holds no claim, so another can
take its block by chance, and resuming then fails with a message that says so.

## Later: small messages stay on their thread after all

A certificate now costs 13 µs, so the arithmetic against inline votes no longer holds for a node that is mostly idle. Since `21d2025`
the receiving thread handles a message of up to 2 KiB itself if that lane is idle, and a caller sends to up to eight peers itself. Both draw on an
allowance of half the thread's time, so a busy leader still hands over and gets batches. It was not timed alone: the three runs meant
for that shared the machine with another cluster, and had medians of 8 to 12 ms in no order.

## Short turns

Linux lets a thread ask for a shorter turn, and one that wakes then goes ahead of threads with longer ones. `lan` on an idle machine
without IFMA, six alternating pairs of 5 s, without and with 100 µs turns for all but the checking lanes (`3a150fc`):

| | p50 | p99 | mean `sync` |
| --- | --- | --- | --- |
| without | 14.1, 13.3, 14.0, 13.6, 12.9, 12.7 | 32, 30, 32, 29, 26, 29 | 1.42 |
| with | 12.5, 10.9, 12.1, 12.9, 12.1, 11.0 | 47, 21, 28, 28, 27, 27 | 1.20 |

The median is lower in every pair, and the p99 is no clearer than its noise. In `peak` at 25,000 tx/s on a full machine it changed nothing.

## Allocators

A profile gave the allocator 9% of the busy time, most of it one cache miss on a free list: every thread wakes with cold caches. An
allocator that reuses the block freed last should have avoided that. It did not show. Gateways' cores in `peak`, in turn:

| tx/s | mimalloc | glibc | jemalloc |
| --: | --- | --- | --- |
| 25,000 | 22.1, 22.0 | 21.1, 22.0 | 22.5, 22.7 |
| 40,000, later code | 20.4, 21.2 | 19.6, 20.7 | |

glibc took a fifth less memory, and had the worse p99 in both later pairs. mimalloc stayed.
