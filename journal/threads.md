# What the receiving thread may check itself

## The problem

To save a wake-up, the receiving thread checked any small message whose lane was idle. On one machine `lan` then had a p99 of 76 to 109, where `7de8819` has about 20.
One gateway's receiving thread fell behind and stayed there. The more it lagged, the more small messages each read of the socket brought. The lane was idle because it got none
of them, so the thread checked them all. Its allowance did not stop that, since a round was charged a millisecond at most.

## Options

| Option | Commit | Result |
| --- | --- | --- |
| Larger rounds, and more light work on that thread | `a19315f` | `lan` 17 to 18, but [bursts collapsed real machines](carrying.md#brief-work-on-the-receiving-thread-dropped) |
| Its parts behind switches, and a note of slow steps | `15510da`, `b526b21`, `f038afc` | These found the cause. Their figures were lost. |
| Limit by the round, with a wake-up for each message | `4e81a2d` | Figures lost |
| Charge the allowance for all of a round | `267258a`, `3d5c2fa` | Figures lost |
| Limit by the round, with one wake-up for each lane | `dfcc523` | Chosen. By itself it took `lan` from 105 to 20. |

The chosen rule only moves work off the receiving thread, where `a19315f` added some. So it should not share that one's collapse, but **no real machines were left to show it**.
With the tunnelled costs, 3 s of `bursty` had a p99 of 72 and 105 with it, and 79 and 122 without (seeds 1 and 2; with [the handoff's changes](flooded-handoff.md) too).

It tipped the test of a flood, which turned out to fail on a third of all seeds without it too. [That had causes of its own](flooded-handoff.md).

## In turn with the release and etcd

An idle machine of 32 threads ran each for 8 s, with seeds 51 to 53. `capacity` ran for 4 s.

| | `lan` p50 | `lan` p99 | `capacity`: saved within 10 s | Its p50 |
| --- | --- | --- | --- | --- |
| etcd 3.4, 200 transactions in a write | 5.7, 5.3, 5.5 | 14.0, 12.0, 12.4 | | |
| `7de8819` | 8.7, 8.5, 9.0 | 19.7, 19.1, 21.4 | 96, 99, 97% | 4,358, 3,097, 4,538 |
| `0302d4b` | 7.6, 7.3, 7.6 | 17.5, 14.8, 16.1 | 98, 96, 97% | 2,941, 4,506, 3,752 |

The floor's p99 was 1.3 to 1.5. The wait above it was not split into stages. Eight gateways take 11 cores at this rate, and a transaction's signature is checked three times in a row, where etcd checks none.
