# Followers that fall behind

## The problem

[On 64 machines](new-path-on-64-machines.md) at 120,000 transactions a second, six of 32 followers lacked the log 15 s after it had settled. In bursts of loss some lagged by 20 s.
Two shared each one-core machine. Those were full: the followers took 0.28 of the core, the tunnel and the lab 0.53, and other guests 0.19. So some lag was certain.
What went wrong is that a follower behind got little out of what it read, and caught up slowly.

`simulate` could not show it, since every node had four cores. `985fb364` gives followers a share of one. All runs below are single ones of `fleet` with tunnelled costs, blocks of 2 s, a warm-up of 2 s and none of its faults.

| Run | Settings |
| --- | --- |
| All short | 32 gateways, 32 followers with 0.45 core, 120,000 a second for 6 s, no loss. The traffic ends 10 s after the start. |
| Bursts | The same nodes with 0.3 core, 40,000 a second for 8 s, 20% loss in runs of four |
| A few short | 20 gateways, 24 followers with 0.24 core, of which three stutter; 40,000 a second for 16 s, no loss |

## The causes

- A follower fetched one gap for each round trip, and waited for the relay anew before each. An overloaded relay left several a second, and a round trip took 300 ms.
- It asked for a random gap, and got all below it. A peer's disk sent a whole page, whatever the gap.
- At 48 MiB above a gap it dropped all of that, yet took the relay's stream until it was 120 MB behind.
- A page of 3 MiB from a disk could grow in search of a certificate, past what a message holds. That is the likely reason why traced askers waited 0.8 s for nothing.
- A follower that was behind served 4.8 MB/s, and nothing from above its own gap.
- Late shards woke the standby, which added a quarter to what was already too much.

## What was tried

Times are in seconds. Rows build on each other, and other changes to the nodes came between some.

| | Commit | All short: lag p50, the last is level at | Bursts: lag p50 / p99, wire ratio |
| --- | --- | --- | --- |
| Before | `985fb364` | 3.3, not traced | 2.0 / 6.8, 2.01 |
| The lowest gap by its own age, pages that end at the gap, 128 MiB | `c2ede649` | 3.5, not traced | 2.0 / 6.8, 1.98; 40% fewer bytes fetched |
| Shed children, rest only without any; six gaps at once; no standby while starved | `c2b671ca` | 3.6, **never: a violation** | 1.3 / 6.2, 1.90 |
| Rest first and keep five children; notice a queue that all shards have met; pages that fit | `0324a865` | 3.8, over 18.6 | 0.6 / 4.6, 1.81 |
| Serve from above a gap | `8fca5c7b` | 3.7, 19.4 | |
| Rest for 250 ms, not 500 | `2d9cd7b6` | 3.7, 17.2 | |
| Rests that double, and no children from the third on | `6b2f5c8c` | 3.3, 20.7 | |

**Where all followers are short, nothing here beats the start.** Its run had no violation either. Its followers fetched only 15 MB each from peers, and so must have read the rest from the ledger, as one does whose log stands still.
They now get 70 to 130 MB from peers.

**A wrong guess: that children should go first.** Sending is cheap beside receiving, and the trees need five places from each follower. With those gone, many had two or three stripes, which are worth nothing.

The last row costs time where all are short, and is kept for the case that real machines showed next. With `8fca5c7b`, at 40,000 a second, one machine of 16 was full, and its two followers ended 29 s behind.
In "a few short", doubling took the largest lag from 11.1 to 5.7 s. **It has not run on real machines.** One follower on each such machine had a lag of 110 / 1,614 ms and ended whole, at 120,000 offered and 80,000 saved.

## Reading a parcel at once

A tunnel hands datagrams over one by one, and each few wake the receiving thread. It now rests for 0.5 ms when a parcel is half read (`c2b671ca`).
By itself, in "bursts", that changed nothing: 0.124 core against 0.125 at a follower, and 0.496 against 0.494 at a gateway. The simulated tunnel gives eight datagrams at a time, so the gain on a real one is unknown.

On loopback, at 30,000 a second, a follower took 0.040 core before all this. Its profile was flat: SHA-256 12%, copying 11%, the lab's polling 10%, the store 13%.

## Distant gateways

Sixteen gateways 200 ms apart, with 24 transactions of 100 KB a second and no fault, fetched 231 Mbit/s in all. The guess was that they gave the relay too little time, but waits that grow with the round trip left 213.
It was the witnesses, which gave an overtaken fragment 60 ms. With a round trip more for that, and a later build otherwise, they fetch 20.
