# Slow leaders, dead leaders, and the length of a takeover

## The problem

One timer served two cases: 80 ms with nothing saved meant "take over". That is right for a dead leader and wrong for a
busy one, whose successor meets the same load and a backlog too. Doubling the timer after each takeover stopped the
cascade, and then made real deaths slow to notice. On separate machines recovery took 5 to 35 s
([many machines](many-machines.md)). On one machine that could not carry 40,000 transactions a second (`2cf0cb0`, 64
gateways), takeovers early in the run drove the patience up, and two kills took 1.5 and 2.1 s to be acted on.

## Options

**A longer timer for all.** It adds its whole length to every real failover. Not built.

**A timer that follows the measured time to save.** That is longest just when the load is highest, which is when a gap
costs most. Not built.

**A sign of life** (built). A leader with nothing new to show for 38 ms says so every 20 ms. Silence keeps its 80 ms, and
a leader that is heard gets 600 ms more. It costs nothing while saving flows. The price: a leader that is alive and
useless (deaf, or with an opening that its witnesses refuse) holds the chain for 0.7 s, not 0.1 s.

Two leaders and a zone killed in 15 s on that overloaded machine, one run each:

| | Saved a second | Median wait | Longest gap |
| --- | --: | --: | --: |
| Before | 6,000 to 15,000 for the first 10 s | 6.4 s | 1,022 ms |
| With signs of life | 24,000 to 31,000 | 2.5 s | 188 ms |

The machine was shared, and not equally busy. In the simulator, seven witnesses with 200 ms syncs cause no takeover now.

## Where the time goes

A leader killed in mid-slot, from the nodes' logs: 64 gateways, four zones, 25,000 a second.

| Stage | Ends at, ms | Floor |
| --- | --: | --- |
| Gateways give up (first, median, last) | 76, 92, 96 | 80 after the last sign of life |
| A wish is synced, crosses, and a quorum is counted; gateways seal | 103 | one sync, one leg |
| Seals are synced, cross and are checked; the new leader opens | 121 | one sync, one leg |
| The opening is checked and saved | 149 | one sync, two legs |

Taken out of that path:

- **Fetching the tail.** The new leader and its witnesses learnt what they lacked from the seals, and fetched it in turn.
  Now the old witnesses name their last fragment after 48 ms of silence, and it moves during the rest of the 80.
- **Signatures.** Each of 34 or more seals carried a floor with six signatures. An opening now checks each distinct floor once.
- **Repeats.** Presences were repeated after 40 ms and seals after 60, in the middle of the takeover. Now 70 and 100.

These were not timed one by one.

## At full size

One run each, on a shared machine, with blocks of 1 to 4 s. "To saved" runs from the fault to the new slot's first saved
fragment. The lab's gap is often shorter, since answers from the old slot's log still arrive in it.

| Scenario | Code | Longest gap, ms | To saved, ms |
| --- | --- | --: | --- |
| `failover`, seed 1 | `9808612` | 237 | 245, 380, 159, 143, 253 |
| `failover`, seed 2 | `520610b` | 343 | 147, 306, 163, 163, 397 |
| Two leaders, then a zone with the leader and its successor; data in memory | `520610b` | 83 | 146, 181, 212 |
| `zone-loss`, 26 s; no leader was in a lost zone | before `814df49` | 222, as the zone came back | |
| `rolling-restart`, 8 of the 16 | `9273b3d` | 15 | |
| `liars`, its first five faults, seed 13 | `9273b3d` | 159; proof in 41 | |

**`failover` misses 200 ms, and the disk is why.** In each of the four slow takeovers in mid-slot, 100 to 220 ms passed between
giving up and sealing, where there is one sync. Syncs had a p99 of 145 to 205 ms on the one disk of 67 nodes. With the data in
memory that stage took 8 to 12 ms. A takeover needs two syncs from 34 gateways, where saving needs one from five.
The second after a recovery had a p99 of 43 to 124 ms in seed 2, and calm seconds 39 to 156.

In `backlog`, with a limit of 150 MB and the ledger paused for 20 s, gateways refused from 17 s on, and 640,000 entries
settled within 2 s of its return: eight times the peak rate, or more.

## What went wrong

- **The prefetch stalled a takeover for 860 ms.** A fetch kept the sources of whoever asked first, and that was one lying
  witness. A later caller's sources now replace them.
- **Syncing the wish early**, after 50 ms of silence, takes a sync out of the gap: 100 ms in one run with a busy disk, 1 to 3
  ms usually. But silences that long occur in calm times, and each raises the horizon of whoever restarts next and
  hides an old disk for longer. Two simulator tests failed with it in. It was dropped before it landed.
- **Doubling the patience with silence after every takeover** made the first kill after a start take 340 ms. It now grows
  only if the old leader is heard during the takeover.
- **Slots that could not run were waited for.** A slot counted as runnable with its leader and five witnesses, even if
  fewer than a quorum could arm it after restarts, or if a witness had sealed past it. Each such slot took 4 s, and the
  simulator found stalls of 13 s.

## Presences

A message costs about 250 µs of CPU on the test machine, and 64 gateways sent each other 8,000 presences a second. They are
now half as frequent, and the round before each handoff is spread over 120 ms. A dead gateway then looks alive for 2.4 s, not
1.2 s, but that round still finds it in time. A restarted one looked fit for as long, which raised horizons by a slot
and broke a sign-off test. Its request for a horizon now marks it as down.

## The disk was the lab's

The syncs of 200 ms above came from the lab. In a scenario with a power cut it held every node's writes in memory until the next sync, so
64 nodes each wrote a second of the log at once, whatever the store did to spread it. `d3a7e2c` lets appends through and cuts them off
after the kill. The mean sync in `failover` fell from 12.5 ms to 2.5, and seeds 22 and 23 had gaps of 133 and 150 ms. That gain is in the
measurement, not the product.

Seed 21 had 2,928 ms. The three successors that it kills left the running slot short of witnesses. Its leader was alive and heard, so it got its
600 ms, and then the takeover waited out the grace period. A leader that knows that it has lost three witnesses could give up at once, which would
save the first part only.
