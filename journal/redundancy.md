# Redundancy: how many shards to send

A saved preconfirmation crosses about three links. A repair costs a round trip or more, so for a p99 of 50 ms far fewer
than 1 message in 100 may need one. The target is 1 in 3,000. A link is nearly idle until its peer leads or witnesses,
and the estimate has to be right from the first fragment.

## Policies compared

Commit 7902626 runs five policies on the real core in virtual time. Sixteen nodes gossip five times a second over 5 ms links.
Then 28 links in turn carry 200 messages, one each 2 ms. Each cell is the share of 5,600 messages that needed more than
one trip, the p99, and the sender's wire bytes for each payload byte. One seed.

| 16,000 bytes | Clean | 20% loss | 20%, bursts of 4 |
| --- | --- | --- | --- |
| Repair only | 0, 5 ms, 1.05 | 95%, 76 ms, 1.31 | 66%, 76 ms, 1.31 |
| Flat 2x | 0, 5 ms, 2.09 | 0.03%, 5 ms, 2.09 | 5.4%, 26 ms, 2.12 |
| Follow the loss rate | 0, 5 ms, 1.05 | 0, 5 ms, 2.12 | 4.4%, 20 ms, 2.23 |
| Rate and bursts, each link alone | 0, 5 ms, 1.05 | 0.03%, 5 ms, 2.20 | 4.7%, 38 ms, 4.31 |
| **Rate and bursts, node-wide prior** | 0, 5 ms, 1.05 | 0, 5 ms, 2.14 | 0.02%, 5 ms, 4.35 |

| 150 bytes | Clean | 20% loss | 20%, bursts of 4 |
| --- | --- | --- | --- |
| Repair only | 0, 5 ms, 1.3 | 20%, 43 ms, 1.6 | 21%, 64 ms, 1.7 |
| Flat 2x | 0, 5 ms, 2.6 | 4.0%, 22 ms, 2.7 | 16%, 48 ms, 3.1 |
| Follow the loss rate | 0, 5 ms, 1.3 | 0, 5 ms, 7.8 | 4.8%, 24 ms, 8.3 |
| Rate and bursts, each link alone | 0, 5 ms, 1.3 | 0, 5 ms, 8.4 | 2.8%, 32 ms, 31 |
| **Rate and bursts, node-wide prior** | 0, 5 ms, 1.3 | 0, 5 ms, 7.9 | 0, 5 ms, 34 |

With independent loss, following the rate is enough. Bursts need both the burst length and the prior: without the prior,
29% of the fragments in a turn's first 30 ms were late, and with it none.

About 26 copies of a receipt looks absurd, but they leave in one system call. Over real sockets a 150-byte message cost
123 µs of CPU on a clean link and 137 µs with those copies. A network that charges by the packet would pay in full.
The model counts bursts in datagrams. If a real burst is a span of time, back-to-back copies die together and should be
spread out instead; that was not built.

## Over real sockets

One sender, 8 receivers, 500 messages a second, 5 ms links, 10,000 messages a row, all delivered. One run each on a shared
32-core VM. Latencies are in ms.

| Loss, burst | 16,000 B: p50 / p99 / p99.9 | Wire | CPU µs | 150 B: p50 / p99 / p99.9 | Wire | CPU µs |
| --- | --- | --: | --: | --- | --: | --: |
| 0 | 5.4 / 5.9 / 7.8 | 1.05 | 164 | 5.3 / 5.6 / 6.1 | 1.3 | 123 |
| 5%, 1 | 5.3 / 5.6 / 6.0 | 1.50 | 152 | 5.3 / 5.6 / 5.8 | 4.8 | 144 |
| 5%, 4 | 5.5 / 6.0 / 7.0 | 3.47 | 213 | 5.4 / 5.6 / 5.8 | 31 | 166 |
| 20%, 1 | 5.4 / 5.8 / 7.0 | 2.10 | 183 | 5.3 / 5.5 / 5.7 | 7.9 | 130 |
| 20%, 4 | 5.5 / 5.9 / 6.7 | 4.32 | 232 | 5.3 / 5.5 / 5.7 | 35 | 137 |

These leave out 0.7 s of warm-up. A node that sends at full rate from its first instant has no estimate and lives on
repair until reports arrive: up to 900 repairs in these runs. `Bulk` at 20% loss takes 1.67x and has a p99 of 21 ms.
With 16,000-byte datagrams a fragment is only two shards, and 20% loss costs 4.05x (p99 9.1 ms).

## The code

A Cauchy code on the GF(2^8) slice routines of `fec-rs`. That crate's own coder derives its matrix from the number of
parity shards, so receivers with different loss could not share one encoding, and a repair could not add new shards. With
a Cauchy matrix a parity shard depends only on its index, and a report need only say how many are missing. Blocks stop at
64 shards because the cost grows with the square.

## What went wrong

- **Telling outages from bursts by silence.** The first version (1700b9d) ignored any gap of 4 or more after 700 ms of quiet.
  At five datagrams a second that is every long burst. Nodes estimated 7 to 22% loss, one of them none, and up to 10% of
  first messages were late. Since 3cb9a96 only the length counts (over 40), which probes soon reach in a real outage.
  The same commit adds one standard error to the estimates and opens each session with 32 small datagrams.
- **A cap of 40 MB/s for a link** was just what five extra copies of an 8 MB/s stream need with large datagrams, leaving no
  room. It is now 64.

One choice was made without a measurement: a timeout sends a probe, and only a report triggers repair. That costs a round
trip on a lost last fragment (under 65 ms in all on a 10 ms round trip), but a peer that was merely descheduled is never
sent its backlog twice.
