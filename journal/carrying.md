# Who sends a piece to the witnesses, and how long a batch waits

## The problem

On 64 four-core virtual machines the network runs on the machine's own cores: about 80 µs for each send that arrives, and 8 µs for each datagram. A leader or witness took
10,400 sends a second, and its threads waited for a core as long as they ran. Bytes are nearly free there. On quiet simulated machines it is the other way round.

## Carrying

Real machines, 12 s of `peak`, no fault, no limit on the lines, one run each (`2d568c7`, with the old periods). Times are p50 / p99 in ms.

| Pieces that the leader carries | Calm | 20% loss |
| --- | --- | --- |
| None | 38 / 65 | 40 / 70 |
| Up to 1,500 B, or 900 with loss | 36 / 53 | 35 / 53 |
| All, with only every fourth receipt sent to the leader | 34 / 47 | |
| Up to 1,200 B, and the same, with periods of 4.5 and 3.5 ms | 34 / 67 | |

On simulated gigabit lines (`0dcd8e7`), carrying for 30% of the line took the p99 from 32 to 36, and for 50% to 39, or to 59 with loss. So it must be bounded by the line, and is wrong on quiet machines.

## Periods

| Simulated p99 | Quiet, calm | Quiet, loss | Tunnelled, calm | Tunnelled, bursts |
| --- | --: | --: | --: | --: |
| A sixth and a fifth of the trip | 38 | 43 | 48 | 70 |
| In proportion to the queueing delay (`2d568c7`) | 35 | 36 | 47 | 146 |
| By its square (`57f6f78`) | 32 | 38 | 49 | 80 |
| Short only where leaders have had cores to spare (`6856d97`, `319717e`) | 32 | 34 | 48 | 68 |

A period that follows the queue needs a standing queue to stay long. The time that the receiving thread waits for a core rises before any queue does, and loss does not move it:
0 to 1% on quiet simulated machines, 2 to 8% for a tunnelled leader, and 29% on the real ones. One verdict now chooses both the periods and the carrying. **Its short side has been seen only in simulation.**

## Brief work on the receiving thread: dropped

On one machine, `lan`'s tail came from a receiving thread that fell behind. `a19315f` drains larger rounds and keeps light work on that thread. It took the p99 from 86, 76 and 109 (`034b00a`) to
18, 17 and 18 (`61b5171`), with 13% less processor time. On separate machines, in bursts:

| | p99 |
| --- | --- |
| With it (`6c40e29`; 24 s, a leader killed) | 337, 2,327 |
| With it, ignoring measured lines (`a5b5a35`) | 3,113 |
| Without it (`dbfae03`) | 139 |
| Without it, ignoring measured lines | 103 |
| Without it, and with two copies to the leader | 1,176 |

These are single runs. Separate machines come first, so it is out again. Keeping the larger rounds alone is the next thing to try. The other figures in the manual were then of `6c40e29`,
which had it: seeds 21 and 22 on real machines, and 8201 in virtual time. The two runs with 2,000 followers are of the relay's own branch, before the merge.

## Windows that close on noise

Busy processors lengthen trips whatever is in flight, and the windows took that for a queue: the busiest gateway got less than its users sent. They now follow a line that has run full, and delay only beyond 200 to 250 ms
(`440b42f`, `7fcb5b0`, `83eae63`). What a leader's line cannot copy ten times, it deals in shards that the witnesses pass on. That took the p99 of the burst in `narrow-lines` from 1,650 to 290.

## The relay

Four shards and their parity, over three legs, failed too often when whole sends were lost, and everyone then asked the leader. The relay now has a real code over distinct spreaders, two legs, and plain datagrams with top-ups
(`35f795a`, `ae312da`, `57097ab`). What each of those gained by itself was not recorded.
