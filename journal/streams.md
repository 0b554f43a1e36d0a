# One stream on each link, with parity across sends

## The problem

On 64 machines the p99 at 20% loss was 415 ms, and 370 in bursts, where [the bare program](shapes.md) had 41 to 59. That program counts an ideal code across sends and
pays nothing for it. The transport coded each message as a block of its own, on worker threads, behind a lock for each peer. A block that failed cost a round trip, and since
pieces and outlines are taken in order, so did everything behind it. The loop also needed a transport that it could call without waking anybody.

## The design (`7018528c`)

- **A symbol is one datagram's payload, of any length.** Sends range from 110 bytes to 8 KB. Symbols of one size would pad receipts tenfold on clean links, and small cells would multiply
  the coding work by the cells in a datagram. So parity is as long as the longest symbol that it covers. These two options were argued, not built.
- **Symbols hold frames that describe themselves.** A byte stream would make a vote wait for a hole in a large transaction.
- **The decoder keeps a banded triangular system.** Each equation sits at its first unknown symbol. Of two that meet, the shorter stays. The symbols with no equation are
  exactly what to ask for, so a repair is a plain resend.
- **A stream lasts as long as a session's keys.** A stream for each process would survive rekeying, but then either end could forget it alone.
- **A link is offered in the session's flags.** So a gateway that has just left the set, or has not yet heard of a new one, still gets everything, in blocks.
- **Decoding is paid for.** Each byte that arrives buys 64 of multiplying. Else a datagram of 61 bytes could have megabytes reduced.

## Measuring it

One link's percentiles mislead: a fragment waits for twenty gateways' copies at seven of eleven nodes. So `saving_path` (`73cb73bc`) plays the whole path's traffic through the real
transport in virtual time: 64 gateways in four cities, 40,000 transactions a second, ticks of 4, 3 and 4 ms, and a sync of 1 ms. Nodes take no processor time, there is no relay,
and nothing stands in for a late copy or collector. It compares transports, and does not predict the product's wait.

The first version covered three earlier sends, and topped up after each pause. One run of 10 s for each cell:

| Loss | p99 in blocks, ms | in streams | 1,000 sends a second in blocks | in streams |
| --- | --: | --: | --: | --: |
| None | 30.4 | 30.4 | 107 | 110 |
| 1% in runs of 4 | 51.5 | 47.3 | 112 | 102 |
| 20% singly | 32.2 | 30.8 | 111 | 125 |
| 20% in runs of 4 | 77.9 | 32.3 | 93 | 125 |
| 20% of sends | 42.3 | **70.2** | 182 | 123 |
| 20% in spells of 4 ms | 85.4 | **109.5** | 170 | 111 |

## Variants

All are in `ffad0fc9`, chosen by the variable `K`. Each figure is one run of 5 s, and runs with nearly the same settings differ by a few ms where the p99 is over 35.

**Where single datagrams are lost.** Each row changes the first.

| `K` | Change | 20% singly: p99 / p99.9 | Mbit/s of all | In runs of 4 | Mbit/s |
| --- | --- | --- | --: | --- | --: |
| | | 30.9 / 33.2 | 3,074 | 32.2 / 35.4 | 7,420 |
| `cover=1` | Cover one earlier send | 30.9 / 33.3 | 2,816 | 32.9 / 40.5 | 6,717 |
| `cover=2` | two | 30.9 / 33.3 | 2,996 | 32.4 / 36.1 | 7,185 |
| `cover=16` | all that is unacknowledged, up to 64 symbols | 30.8 / 33.0 | 3,242 | | |
| `top=0` | No top-ups | 31.0 / 35.6 | 2,803 | 33.0 / 41.8 | 6,675 |
| `light=0.1` | `Light` may fail 1 in 10 | 33.3 / 36.4 | 2,460 | | |
| `sure=0.03,light=0.1` | and `Sure` 3 in 100 | 33.4 / 36.6 | 2,360 | 37.2 / 45.6 | 4,864 |
| `top=0,lone=1,cover=2` | **Chosen**: no top-ups, but more parity after a pause | 30.9 / 33.6 | 2,779 | 32.8 / 38.6 | 6,672 |

The plan was to cover all that is unacknowledged, and to top up in every pause. The first gained nothing, and took more of the leader's time than covering two sends. The second
added 14% to the sends. Where loss goes by datagrams, a top-up is only parity that leaves late and in a send of its own.

At 1% in runs of four, an aim of "1 in 100" gave short sends no parity, so nothing mended anything. Every send on a lossy link now has at least one, which took the p99 from 47 to between 40 and 44.
Two gave 35 for a quarter more bytes. We kept one, since light loss in runs is what narrow lines have.

**Where whole sends are lost.** We guessed that too few sends echoed each, or that repairs were lost. Both were wrong: after three lost sends the first had left the span
before enough parity had come.

| Change | 20% of sends, p99 | In spells of 4 ms |
| --- | --: | --: |
| Up to four echoes in place of two or three | 57.4 | |
| Repairs and reports of holes are repeated twice | 46.9 | |
| Cover eight sends | 44.7 | |
| Eight sends and four echoes; a send stands in for one earlier send (covering 16) | 58.0 | |
| for two | 43.8 | 65.6 |
| for two, with repeated repairs | 46.4 | 65.0 |
| **Chosen**: for three | 42.0 | 59.0, covering 16 |

Repeated repairs add nothing to the wider span, so they were taken out (`49d884ad`).

## Today

Each cell is blocks / streams, from one run of 10 s. Blocks now send `Light` as `Urgent`, since their lighter class is deleted (`af56a767`), so they do better in runs than above.
The last two columns are real milliseconds a second inside the transport, without system calls. All 64 nodes share one core's caches on a busy machine, so trust only their ratios, and those roughly.

| Loss | p50, ms | p99 | p99.9 | 1,000 sends/s | Mbit/s of all | The leader's time | A witness's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | 26.1 / 26.1 | 30.4 / 30.4 | 31.4 / 31.4 | 107 / 109 | 944 / 960 | 59 / 67 | 44 / 44 |
| 1% in runs of 4 | 27.7 / 26.9 | 49.3 / 41.8 | 81.3 / 69.0 | 116 / 105 | 1,529 / 1,790 | 74 / 117 | 55 / 57 |
| 5% singly | 26.2 / 26.1 | 30.6 / 30.6 | 33.6 / 32.6 | 107 / 109 | 2,073 / 1,880 | 84 / 101 | 62 / 62 |
| 20% singly | 26.4 / 26.2 | 31.4 / 30.9 | 44.2 / 34.1 | 106 / 109 | 2,954 / 2,774 | 126 / 139 | 74 / 78 |
| 20% in runs of 4 | 33.5 / 26.4 | 56.8 / 32.8 | 72.8 / 45.5 | 92 / 107 | 5,709 / 6,671 | 156 / 244 | 96 / 119 |
| 1% of sends | 26.7 / 26.3 | 44.7 / 34.5 | 56.8 / 47.0 | 174 / 123 | 1,715 / 2,158 | 98 / 120 | 72 / 65 |
| 20% of sends | 29.2 / 29.9 | 44.7 / 42.4 | 61.0 / 64.3 | 189 / 129 | 3,592 / 4,346 | 200 / 283 | 109 / 95 |
| 20% in spells of 4 ms | 42.0 / 35.1 | 81.2 / 63.8 | 105.6 / 104.5 | 202 / 123 | 3,662 / 4,314 | 221 / 295 | 121 / 89 |

So at 20% of single losses the code across sends gains only half a millisecond of p99, and 10 ms of p99.9. Blocks were not the cause of the 415 ms. It wins where losses come in runs or take whole
sends, and costs the leader 10 to 60% more time in the transport. What it saves in threads and wake-ups is not in this table.

## What else went wrong

- Latest state had no protection where whole sends are lost, since its copies left together: 20% of beats were lost. Moving the tests of the old `Fleeting` class to links showed it. It now joins the stream there.
- Parity that displaced a longer equation was kept, but not solved until more came. The first unit test of the decoder showed it; the tests with loss had not.
- The whole-node simulator lost the loop's alarm, and a calm chain had a p99 of seconds. Two threads' settings took effect in the order in which their steps ended.

## Left

- A send that fails at the end of a burst waits for the timeout, a round trip and about 50 ms, because acknowledgements are rare. We think that this is the p99.9 at 1% in runs.
- In runs of four, a short `Light` message takes ten times its bytes, where the class that it replaces took under 6.5 and failed three times as often.
- The leader computes its parity for each witness anew.

## A flood on lines of 250 Mbit/s

With the links, the lab's test of a flood came to fail: saving paused for up to 800 ms, against a limit of 300. The trials `ba5b4862`, `c09521cf`, `47c8ca7f` and `8a5d6d28` switch one suspect at a time, on three or four other seeds.

| Variant | Longest gaps, ms |
| --- | --- |
| As it was | 287, 231, 800, 435 |
| No throttle; no parity; quicker acknowledgements; half the window | worst 800; 751; 339; 260, each with a slow spell over the limit |
| More patience before a witness asks the leader; pacing at the assumed rate | worst 495; 322 |
| Only large copies as blocks | worst 435 |
| All copies as blocks | 75, 146, 161 |
| The relay's bytes left out of the line's measurement | 200, 344, 515, 348 |
| **Any datagram that meets a queue brings a report** | 222, 178, 199, 292 |

Small copies mattered and large ones did not, which pointed away from the copies. The relay's datagrams never called for a report. Reports had ridden on the saving path's blocks, and those had moved to the links.
So the budget saw most of its bytes leave and never arrive. The last row is kept. Lines still drop five to eight times as much as under 0.3.0, so some of the cause is left. [It was found later](finding-a-full-line.md).
