# What idle ledger links cost

After the [move to QUIC](ledger-transport.md) a replica took up to 2.7 times the processor time of 0.3.0, and an idle one woke over a thousand times a second among 64 gateways. The aim was to make idle links nearly free. **It was missed.**

## Idle

Voluntary context switches a second of the runtime's threads, over 24 s, with 16 gateways, three replicas and no users. These are single runs on four cores of a busy machine. Gateways choose their replica at random, so the three are summed.
The first two rows are release builds, and the rest have the workspace at opt-level 1.

| Build | Three replicas | A gateway |
| --- | --: | --: |
| 0.3.0 | 809 | 42 |
| Before | 2,019 | 141 |
| `9162db55` and `7ac3f5f7`: events in place of polls, shared timers, a patrol in batches, probes that end with the acknowledgement | 2,021 | 131 |
| The same with one worker thread in each process, by affinity and `api.threads` | 756 | 97 |
| `6e8f1d24`: also a third of the keep-alives for blocks, and three more polls gone | 1,904 | 102 |

I took the polls for the cause, and on a replica their removal is within the noise. The causes are these:

- **Workers wake each other.** In quinn a packet passes from the endpoint's task to the connection's and then to the reader's, and Tokio wakes a sleeping worker whenever two tasks are ready.
  One worker has 37% of the switches, but still 85% of the processor time. Four were kept, since Raft's heartbeats would otherwise share one thread with every handshake and every follower's read.
- **A gateway still makes six exchanges a second:** three clock reports, two readings of the board and a keep-alive. Each ends with a delayed acknowledgement, which TCP sent from the kernel.

The keep-alives matter most in a fleet, where they are nearly all that a follower gets: by count, 2,000 followers get 2,200 a second in place of 6,700. A node now leaves a silent replica after 2.4 s of waiting for a block, not 0.8.

The patrol's first version never came back to old blocks, since a new one was there after each of its longer pauses. A test caught that (`0a42765c`).

## Under load

At 8 MB/s, before these changes, three replicas together took 0.215 cores, and those of 0.3.0 took 0.134. The profile is flat: copying 9%, AES-GCM 7%, switching threads 6%, and no function of quinn's above 2%.
It is the price of handling 1,200-byte packets in user space. Larger packets would gain a sixth on ordinary networks and much only on loopback, so they were not tried.

## Next

One stream for each gateway and replica could carry the clock, the board's version and the keep-alive in one exchange a second.
