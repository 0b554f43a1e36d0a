# The ledger's transport

## The problem

With 20% loss on the ledger's links, 26 of 480 MB settled (`testing/cases/ledger/peak-does-not-settle-under-20-percent-loss`). The links were TCP, tuned with
an option that needs Linux 6.15. The lab hid this, since its loss spared those links. Replicas also proved their keys by a home-made exchange.

## Options

`testing/netem/examples/transports.rs` sends all transports through one TUN device, with a line of 1 Gbit/s unless stated. Each makes small calls for 3 s,
and then carries pieces of 2 MiB, four at a time, for 6 s, start included. These are single runs on four cores of a busy machine, in the dev profile with the workspace at
opt-level 1. They ran at `83f7e463`, where `QUIC_VARIANT` picks the last three columns. TCP has four connections with BBR and linear timeouts.

Goodput in MB/s:

| Path | TCP | TCP before 6.15 | Nodes' own | **QUIC, own controller** | QUIC, no probes | QUIC, BBR | QUIC, Cubic |
| --- | --: | --: | --: | --: | --: | --: | --: |
| clean, 2 ms | 120 | 120 | 95 | 114 | | | |
| 20% loss, 2 ms | 17.5 | 8.0 | 68 | 92 | 93 | 84 | 0.7 |
| 20% in bursts of 4, 2 ms | 7.0 | 3.5 | 58 | 93 | 94 | 87 | 0.3 |
| 5%, 150 ms | 7.7 | 9.1 | 10.8 | 12.6 | 11.9 | 11.2 | 0 |
| 20% in bursts, 60 ms | 1.7 | 5.2 | 30 | 20 | 18 | 21 | 0 |
| 50 Mbit/s, queue of 500 ms | 5.6 | 5.6 | 5.6 | 5.2 | 5.6 | 5.6 | 5.6 |
| 50 Mbit/s, queue of 3 ms | 5.2 | 5.2 | 0 | 5.2 | 5.6 | 5.6 | 2.8 |

What it costs:

| | TCP | before 6.15 | Nodes' own | **QUIC, own** | no probes | BBR | Cubic |
| --- | --: | --: | --: | --: | --: | --: | --: |
| CPU s/GB, both ends, 20% loss | 3.1 | 4.3 | 9.3 | 11.9 | 14.7 | 11.2 | 93 |
| Bytes sent for each that counts, in bursts | 1.5 | 1.8 | 1.79 | 1.34 | 1.34 | 1.34 | |
| A small call in bursts, mean and worst, ms | 486, 3,000+ | 200, 3,000+ | 4, 81 | 9, 288 | 36, 3,000+ | 15, 507 | 68, 3,000+ |
| Queue that it keeps on the deep line, ms | 32 | 35 | 36 | 10 | 9 | 126 | 382 |
| MB/s sent into the shallow line of 6.25 | 6.9 | 7.0 | 0.7 | 7.9, then 5.9 | 8.4 | 16 | 3.1 |

Where few pieces arrive, the unfinished ones inflate the bytes. TCP's time in the kernel's receive path is partly charged to the device's thread, which is left out.

- **TCP** is cheapest, and does not carry the peak of 8 MB/s with any margin. Its two columns differ by little more than chance.
- **The nodes' own** has the best small calls, and wins on the long bursty path. It carried nothing through the shallow line, sends a third more bytes, and has no streams, no flow control and no
  message over 4 MiB. The ledger's frames, admission and snapshots would all have had to be built again on a transport that is about to be rewritten.
- **quinn's BBR** moves as much as the own controller, but fills a deep queue, and sends 2.6 times what a shallow line takes. A gateway's line also carries its saving.

QUIC with the own controller was chosen (`d9cc525c`). A stream took the place of a connection, so frames, forwarding and admission stayed. At the peak it costs a tenth of a core for each hop.

## What each part gains

- **QUIC alone**, with uploads still one piece at a time, settles 8 MB/s at 20% loss with a p99 of 12.9 s, and 13.3 s in bursts. It does not help enough at 150 ms: see [uploads](early-uploads.md).
- **Steady probes** change no throughput. They cut the worst small call in bursts from over 3 s to 0.3 s. Raft's heartbeats are such calls.
- **A port for each connection** lets the kernel report a closed port at once, as TCP did, and makes trying all of a name's addresses trivial.

## Wrong guesses

- The controller first cut its window from where it had since grown to. The queue then never emptied, and loss at a shallow line passed for the path's own (7.9 MB/s sent). `d9cd206d` cuts from the window that was measured: 5.9 sent, 4.9 carried.
- It cut by the share that was lost, and then stood still for 512 packets. One first flight that was lost almost whole took a connection to 12 packets for seconds. A cut is now by half at most, and a trial is shorter for a small window.
- Large frames were first put in order by falling stream priorities. A frame's lost head was then sent again behind all earlier frames, so that its reader would time out. They now take turns to write, and only what the line takes is buffered.
- **A sender that gives way to a queue starves beside one that does not.** A node on 1 Mbit/s got a fifth of its line from the ledger, and the rest from peers whose pages were of no use. It had 35 of 160 entries after 260 s.
  Competing for the queue would have hurt saving on thin lines, and was not built. Holding back only its repeated requests to peers, while it followed the ledger's blocks, changed nothing: 60 entries, and still 24 MB from peers.
  It now asks no peer while a slow page of the ledger's is arriving. At 2 Mbit/s that took the case from 127 and 138 s to 103 s, and the peers' bytes from 22 to 15 MB.
  **At 1 Mbit/s it did not help** (40 entries, 23 MB from peers). The follower's counters later showed that those bytes were no pages: they were the idle chain's relay, 36 KB/s of shards in 86 KB/s of datagrams.
  Standing by in every stripe (`e0d4aef7`) changed little, 22 MB, since a standby still gets small bundles. With none of those either (`1488c812`), the case passed in 102 s with 3 MB from peers, where TCP had taken 247 s.
  Small bundles had also become rarer by then (`eb21baa1`), and the two were not measured apart.
- **Every connection from a gateway's address was widened**, so 150 links held 448 MiB of a replica's memory. QUIC cannot take credit back, so since `83cc3a24` a wide connection is paid for to its end, from 64 MiB for each gateway's key.
- **A process that waited for a core saw that as a queue**, and fell to 12 packets. A real queue keeps the window full, since each packet that leaves lets one more in, while a late process finds most of it acknowledged at once.
  `34a5a914` goes by that. Beside 60 busy loops on its four cores, the settlement benchmark posted 3 and 0% of 8 MB/s before, and all of it after, 18 and 27 s late at the median.
- **The slow drain at 150 ms and 5% loss was the measuring machine's.** With its four cores to itself the unchanged code drained 34 MB/s, and `34a5a914` 30. Beside 24 busy loops they drained 6 and 12, and 8 and 11.
  At `93c5b9a8` it drained 29 to 35 in four runs at a load average of about 35, and 29, 17 and 19 at one that rose to 99. Twice the bytes on the way to a majority (`0c4ce431`) gave 32 to 37, and was taken back.
- **AWS-LC's own entropy** cost a bare C program 33 ms at its start, and 1.3 ms when built without it, as it now is. I expected that to end its aborts at exit too. With threads that draw random bytes
  while it exits, that program aborted in 56 of 300 runs before, and still in 2 after. So a node goes on ending without exit handlers.

## What is left

- Beside a bulk TCP transfer that fills a deep queue, a link falls to 12 packets a round trip until it takes that queue for the path's delay, 5 to 10 s later. This was not measured.
- A line that drops without a queue and has a round trip of microseconds gets those 12 packets too often.
