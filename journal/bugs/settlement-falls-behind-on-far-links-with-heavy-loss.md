# Settlement falls behind on far links with heavy loss (open)

**Found by** the tester `b-history`, a model, after [the fix for jitter](jitter-on-the-ledgers-links-stalls-settlement.md).

**How it shows.** Packets to and between replicas take 40 to 100 ms, and 20% are lost. At 1 MB/s, promises wait 48 to 70 s, and under a third settle in time. One connection alone keeps pace on such a path in virtual time.

**Likely causes.** They come from one traced run of 50 s on a crowded machine, and from reading.

1. Calls time out: 271 attempts failed in that run. A call waits 800 ms or four of the latest round trips, and a few lost packets in a row take longer. A timeout retires the connection, so the next call begins with a handshake
   and a small window. It also sends calls through another replica for 30 s.
2. The poster's budget takes the time of such a start for a slow line, and cuts its pieces to about 64 KB.
3. Raft has one heartbeat out at a time, so its lease of 900 ms lapses when two calls in a row take longer. The leader is then silent for 1.8 s. That is probably also why no block is sealed at a steady 370 ms each way.

**Attempt.** A lease of 2 s ended the leader's complaints, and a promise still waited 40 s of the run's 50. It would slow every failover, and was not kept.

**To try next.** Let a call wait about twelve round trips while packets still arrive, and retire a connection only when none do. Then look at the budget and the lease again.

**Case.** `no-block-is-sealed-on-links-of-370-ms`, with and without `--lossy`.
