# Slots that can run

## Coming leaders as witnesses

`failover` once had a gap of 2,928 ms ([takeover time](takeover-time.md)). It kills the next three leaders, and that time the
running slot was left short of witnesses. With three witnesses down the grace period is the only safe way on, so the cure had to
be in who gets which duty. The schedule is public, so a run of coming leaders is also what an attacker would pick.

The draw now takes the four leaders on each side of a slot last. The spread over zones still comes first. Small sets get a
shorter distance, `(N - 8) / 4`, so that the witnesses remain a draw and not a remainder.

Duties are derived, not stored, so the old draw has to stay for old chains.

| Where the version goes | |
| --- | --- |
| In each epoch | Old chains would gain the new draw. But the epoch's bytes are signed, stored and part of every preconfirmation, and clients of a running chain would break at some epoch. Not built. |
| In the genesis (built) | No format changes, and a chain never changes under its clients. Chains of version 1 never gain it. |

A client checks a promise from one epoch alone, so the draw cannot look at the epoch next to it.

| Across an epoch's start | |
| --- | --- |
| Leaders from the chain id and the slot alone | Anyone could compute all future leaders, and steer them by joining or leaving. Not built. |
| The ledger tries seeds (built) | Readers need not know. Among 64 gateways one seed in ten fits, by calculation, so 64 tries miss once in 600 epochs and then leave one clash. Among 24 to 32 a few clashes usually remain. |

A distance of eight would need thousands of tries. With four, 60 simulated runs of `failover`'s kills among 64 gateways had gaps of at most
112 ms, and 60 that kill the next four of 24 leaders had none over 27 ms.

## Three witnesses down

It still costs the grace period. The leader used to add its 600 ms of forbearance, by saying that it was working. It now stops
once three witnesses have sent no receipt for 250 ms while another has. In 60 simulated runs with 25 of 64 down, the longest gap
fell from 2,980 to 2,534 ms. Four of the 60 never resumed, before and after: five or more of the witnesses are among the dead in about 8% of draws.

A shorter time would save up to 0.2 s more. But a leader cannot tell a dead witness from a stalled disk, and a stall of 150 ms
would then become a takeover that ends later than the stall. At 250 ms the target is already missed either way.

## Four ways to wait too long

**The clock ended each attempt.** A gateway never wished for a slot behind the clock's. A slot lasts 2 s, as does the grace period,
so an attempt that needed it was dropped just as it could succeed. An attempt now keeps its slot for its whole time.

**A long epoch repeated its duties.** With 15 of 24 gateways fit, one slot in four can run, and some sets of 15 could run none of
an epoch's 24 duties. Witnesses now repeat after 16 rounds. A test goes through all 1.3 million such sets, and each has a slot within four rounds.

**A short schedule ended on slashed leaders.** Arming a slashed leader as a last resort would give promises with no stake behind them, so
that was not built. The ledger knows who is slashed. It prefers a seed whose last slot has another leader, and adds an epoch early if a
slashing spoils that. Sixteen convicted leaders in a row in a long schedule still make the chain wait: starting a slot any earlier would
outrun the transactions' expiry.

**Waiting for a sign-off used up the slots.** The stall of 13.7 s in the sign-off test could not be replayed, but 2 of 1,000 seeds of
the same plan showed one like it. With all witnesses gone no takeover can succeed, yet gateways tried one runnable slot after another, up to
17 ahead. After the sign-off the next runnable slot was out of reach until the clock caught up. A gateway that hears fewer than three
of the running slot's witnesses now stays where it is.

| The sign-off comes 5 s after the fault | Seeds | Gap at p90, ms | Gaps over 8 s | Longest |
| --- | --: | --: | --: | --: |
| Before | 1,000 | 6,950 | 5 | 12,522 |
| After | 600 | 5,208 | 1 | 10,718 |

In that last one, the first slot that the fit gateways could run was 19 ahead of the clock. That is one of the stated waits.

The simulator also found a wish for a slot that a smaller, later set could not arm (liar seed 3,000,192). Each set on the way is now counted.

## A zone comes back

`zone-loss` had its longest gap, 335 ms, as 17 nodes restarted, and not when they died. Runs of its first fault, on one machine with
one disk, at 40,000 transactions a second:

| | Longest gap, ms | Longest wait, ms | Refused as overloaded |
| --- | --: | --: | --: |
| Before, two runs | 110, 156 | 1,942, 3,725 | 335, 5,030 |
| After, one run | 21 | 195 | 0 |

Three things changed together, and were not timed apart.

- **Read-ahead.** A start reads the last minute of the log through the page cache, and the kernel read 8 MB ahead for each node. The disk
  ran at its 1.5 GB/s for a second, with the witnesses' syncs behind those reads. The store now turns read-ahead off. The disk is as busy
  as before, but its queue is short. An idle I/O class was not tried: on a busy disk it could starve a start.
- **Users came back too soon.** A gateway measured its lag from when it first heard of a fragment, so for its first second it looked
  current while it was 8 s behind. It now catches up in laps.
- **Sources.** It fetched from the running slot's leader and witnesses too. It now spares them.

About six cores went to the kernel's clearing of fresh pages in those seconds. That was left alone.

## The second after a recovery

The figures of 35 to 120 ms came from whole seconds of the timeline, and three of `failover`'s kills come 100 ms before such a second
begins. It then holds transactions that were sent during the gap. The lab now reports the second from the gap's end.

One real cost showed: for its first 40 ms a leader named dead witnesses as collectors, and their users were answered from the log, 60 ms late.
It now passes over those that it knows to be down.

## At full size

One run each with 64 gateways on one machine, a warm-up of 2 s and blocks of 2 or 3 s. The code is about `b041be6` in the first row, and has
this page's later changes in the others.

| Scenario | Longest gap, ms | p99 in the second after each recovery, ms |
| --- | --: | --- |
| `failover`, seed 21 | 146 | not yet reported |
| `failover`, seed 22 | 124 | 47, 34, 36, 41, 80 |
| Six paused leaders in 25 s | 129 | 34, 31, 32, 30, 32, 66 |
| `zone-loss`, 25 s, seed 22 | 89 | 90 |
| `many-down`, 16 s, seed 22 | 1,639 | 2,245, 176 |

So the second after a recovery misses 50 ms in 2 of 11 leader failures, both pauses, and after the loss of a zone. None of the three was traced. The
clients of a paused gateway wait 300 ms before they move, which would be enough if it served a busy sender. In `many-down` saving stopped for
about 2.3 s: answers from the old slot's log split that time into two gaps, and the first "recovery" is not one.
