# Transport: plain UDP under Noise, or QUIC datagrams

At 20% loss a stream waits for retransmissions and misses 50 ms, so the hot path is datagrams either way. The open
question was whether to let quinn carry them. With 64 or more nodes on one machine, CPU for each message decides.

All figures: 32-core AMD EPYC VM shared with other work (load 4 to 27), loopback, 1,200-byte datagrams, one run of 3 s each.
Treat gaps under 25% as ties. CPU is both ends, the emulation and the load generator, for each receiver of a message.

## The two options

The QUIC benchmark is in commit 6741565 (`testing/netem/examples/quic.rs`). It has a fixed congestion window, and only counts
shards without coding them, which favours it. Ours is `--example links`.

| Load | Noise: p50 / p99 ms | CPU µs | QUIC: p50 / p99 ms | CPU µs |
| --- | --- | --: | --- | --: |
| 150 B to 63 peers, 400/s | 0.61 / 1.25 | 90 | 0.71 / 1.84 | 143 |
| 16 KB to 8 peers, 500/s | 0.41 / 0.89 | 166 | 0.48 / 0.93 | 309 |
| 100 KB to 8 peers, 1,000/s | 0.40 / 0.80 | 257 | 0.69 / 1.21 | 627 |
| 16 KB, 20% loss, 5 ms | 5.53 / 6.44 | 227 | 5.51 / 6.11 | 570 |
| 150 B, 20% loss, 5 ms | 6.16 / 7.36 | 129 | 6.10 / 7.23, **80% delivered** | 168 |

Latency is a tie, and QUIC takes 1.3 to 2.5 times the CPU. The last row was a surprise: six copies delivered no more
than one would, which fits quinn packing them into one packet. Repetition would need every copy padded past half a
packet. Its slowest of 63 handshakes at 20% loss took 585 ms.

We chose Noise. The price is that sessions, replay protection, reports and the amplification limit are our own code.
IX rather than XX or IK, because it takes one round trip and the dialler knows only the peer's Ed25519 key.

## Wake-ups are the cost

I expected 5 µs for a small send and tens of µs of latency. The first measurement was 99 µs of CPU and 170 µs. A C
program with only `sendto` and `recv` to 63 sleeping threads took 57 µs a message, 23 of them in the sender, and the same
with `poll` or `epoll`. Pinned to two busy cores it took 12 to 15. So most of the cost is waking an idle virtual CPU. In
a profile of ours, 75% was kernel and AES-GCM about 1%.

That broke two choices of the first driver (1700b9d):

- **One worker for all small messages**, one send each. Offered 126,000 a second, it delivered half, a second late.
  Since 2b6a2d8 a worker takes its whole backlog and sends each peer one batch, and small messages use two workers. The
  same load then had a p99 of 1.6 ms at 41 µs each. At 25,000 a second, p50 fell from 1.0 to 0.6 ms.
- **Sending small messages on the caller's thread**, to save a wake-up. At 23 µs and 20,000 a second that would be 46% of
  a leader's protocol thread (arithmetic). Now only a lone message goes inline, and the caller is 5% busy at that rate.

For the same reason lazy timers share a 10 ms grid, reports ride on other datagrams, and the emulator cuts lost
datagrams out of a batch rather than splitting it. The emulator adds about 0.1 ms to a 5 ms delay (p50 0.08, p99 0.15).

"Tens of µs" was met only on warm cores: p50 0.04 to 0.09 ms at 20,000 messages a second on one link, 0.14 ms at 500.

## Bugs that the virtual-time tests found

- When two nodes dialled each other at once, both sessions stayed usable. After the peer died we flooded one for a
  second, then the other. The loser is now retired.
- A new session knows nothing of the loss, so its first message went once and was probed once at a time: up to 615 ms
  with bursts of 4. Early retries now have 8 copies. The test requires 95 of 100 within 200 ms.

## Not done

No cookie round trip: spoofed hellos can use up the strangers' allowance. No MTU discovery. Nothing was measured on a
real network card or behind a bottleneck, so the delay thresholds for `Bulk` (25 ms) and redundancy (150 ms) are guesses.
