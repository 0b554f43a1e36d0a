# Archiving filled the replicas' lines

**Found by** a model that tried faults from public reports.

**How it showed.** Replicas on stated lines of 50 Mbit/s, at 1.2 MB/s and with 200 MB of history, were given a bucket. Some replica was then unready 79 to 94% of the time.

**Cause.** Copying had no pace, and the scrub's default is 268 Mbit/s. Both use TCP, which fills a queue, and the ledger's transport gives way to queues.

**Fix.** If the line is stated, each direction has a token bucket at three quarters of it. The pieces that the replica stores draw on that without waiting, on the leader's uplink once for each
other replica. The archives' jobs wait for what is left, and get a twentieth of the line at least. Reads for readers do not wait here.

| On a busy machine | Some replica is unready | Longest wait to settle (3 s without the bucket) | In the bucket after 80 s |
| --- | --: | --: | --: |
| 0.5.0 | 92% | 8 s | 211 MB |
| With the fix, two runs | 17%, 21% | 4 s, 5 s | not read, 215 MB |

The case allows 25%, so the margin is small. Each object still goes at TCP's full speed, which is probably the cause of the rest.

**Options, argued.** A fixed share is too much for a leader or too little to keep up. The readers' pace, which follows the round trips, would also serve a line that is not stated.
But a busy processor cuts it too, down to 1 MiB/s, and an archive that falls behind the log fills the disks.

**What is left.** A line that is not stated has no such limit. The stated speed is taken for the downlink too.

**Tests.** `ledger::the_jobs_get_what_the_pieces_leave_…`, and the case `replicas-are-unready-while-a-new-archive-fills-their-lines`.
