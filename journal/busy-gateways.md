# The tails at busy gateways

## The questions

In [the last series](lighter-leader-on-64-machines.md), two busy gateways refused users at 120,000 a second, and in bursts the busiest one had three quarters of the slowest waits.
Neither shows in virtual time, and one machine has no processor time for such runs.

1. What holds those gateways up: their machines, their windows, or a limit that the transport wrongly finds on their lines?
2. Does a leader that carries nothing have a shorter tail when calm?
3. Do the users of a witness that is behind gain if another witness answers them?
4. What do the release's defaults give, in turn with the bare program and with 0.3.0, and in `fifth-gone`? Sets of machines differ so much that this takes two. [Its figures](figures-of-0.4.0.md) have the answer.

The smallest cluster that answers has all 64 gateways, since what reaches those on duty grows with their number.

## It was not the transport

We guessed that a busy gateway's budget took its own load for a full line. `5cf4b70e` records each cut, and each gateway's window and role ten times a second.
It ran on machines with IFMA. Other guests took a fifth of the processor time that the median gateway wanted, and 63% at the worst. Cells are p50 / p99 in ms, from single runs of 8 to 16 s.

| | Seed | Defaults | No cuts | and twice the copies | Nothing carried |
| --- | --: | --- | --- | --- | --- |
| 120,000 a second | 11001 | 44 / 112 | 49 / 111, one machine's results missing | 44 / 284 | |
| Bursts | 11002 | 43 / 281 | 42 / 89 | | |
| Calm | 11003 | 32.6 / 61.8 | | | 32.0 / 56.2 |
| Calm | 11004 | 31.6 / 51.1 | | | 31.3 / 50.4 |

With the defaults, **no gateway cut its budget or its throttle in the first two rows**. So "no cuts" changed nothing there, and 281 against 89 is the difference between two draws of leaders.
The first had two leaders in a row that lost about 40% of their time. Traffic had just risen, and they had not yet declined.
The earlier p99 of 1,085 did not recur, so its own cause stays unknown.

Carrying nothing won both pairs by less than such runs differ, and had [lost by as much before](where-the-wait-goes.md). We kept carrying.

## Weak witnesses

In the calm runs, each spell of waits over 90 ms began at a gateway while it was a witness. In the two calm tails that we traced, other guests took over half of the time that the machine wanted.
A witness collects the receipts for its own users, and has no second collector. We guessed that those users waited behind its checks of signatures and its missing copies.

`6e73bcc0` has leaders of odd slots name another collector for a witness that declines or is six fragments behind. Those machines had no IFMA, and lost less time.
Cells are the mean wait in ms at witnesses, from their bytes in flight, with that at gateways off duty in brackets.

| | Seed | Answers its own users | Another answers |
| --- | --: | --- | --- |
| Calm, 56 s | 11101 | 36.5 (37.3) | 38.4 (38.8) |
| 70,000 a second, 24 s | 11102 | 47.2 (43.3) | 45.3 (46.5) |
| 20% loss, 48 s | 11103 | 40.1 (40.1) | 46.5 (39.4) |
| Bursts, 40 s | 11105 | 56.4 (54.7) | 81.5 (50.3) |

**It gained nothing that we could see.** The two worst slots of any witness, at 294 and 323 ms, both had it. So the queue probably lies before the node reads its socket, where an answer waits like anything else.
Few witnesses were weak in these runs, and one or two machines' results are missing from three of them.

On one machine of 32 threads, 10 s of `peak` had a p99 of 228, 290 and 208 with it (`a153dc95`). Without it, one run left 5% unsaved and the others had 262 and 191. We took it out (`0133e1eb`).

The same trial also left answers that come through the log out of the wait that lengthens a gateway's pieces, in every other pair of slots. The three busiest gateways stayed within 4 ms of the rest either way, and we left that out too.

## The limit

A leader that cannot keep up declines its turn, but a witness cannot. Its machine gets every gateway's copies whatever it has lost, and its own users wait behind them.
To escape that, gateways would have to stop copying to a witness that declines, or its users would have to go elsewhere. We built neither.
