# Clients that hedge

## The problem

On [64 rented machines](where-the-time-goes.md), 98% of the slowest waits were at a few gateways whose hosts lost a third of their time or more. No change to the chain can help those users, but repeats are safe.
The clients left a gateway only after a whole second of silence, never came back to it, and behind a load balancer had nowhere to go.

## The policy

`Ranking` has it, free of I/O, and the lab's clients run the same code when `traffic.hedging` is set. TypeScript has a twin.

| Question | Choice | Why |
| --- | --- | --- |
| When is a send late? | After twice the lower quartile of the waits | A slow gateway raises its own median, and would never look late by that. |
| Which gateway is slow? | One whose hedges keep winning | Comparing recent waits fails when the leader is slow: the gateway in use then looks worse than all that were measured earlier. |
| How are others found? | By hedges alone | A twentieth of the sends as probes would put the worst gateway into the p99. A copy as a probe is unfair, since whichever reaches the leader second is answered late, from the log. |
| When does it go back? | After 4 s, then 16, then 60, and only with a send that can be hedged | A read that went back to a silent node would lose seconds. |
| With one URL? | A hedge takes a new connection. If that wins and the stream stays silent, the stream is ended. | Each costs a handshake, so those get only the spare hedges, 1.5 a second. |

**A wrong guess.** At first every answer moved the estimate of the usual wait. At 10,000 a second it then followed a gateway's pause within milliseconds, and nothing was ever late: 82% of a model's sends stayed slow.
Now each kind of answer counts once in a usual wait, so the policy does the same at any rate.

## What it costs when the chain is the slow part

This is `mixed-bad-hosts` in virtual time, cut down to its worst 8 s: a takeover during a surge to twice the load, which the chain barely carries. Cells are p99s in ms for three seeds.

| | | Sends repeated |
| --- | --- | --- |
| No hedging | 250, 188, 206 | 0.2% |
| Hedges are free once a gateway has been left (`7d010db7`) | 616, 239, 360 | 5 to 15% |
| **All hedges come out of the budget** (`2a3d2730`) | 517, 227, 195 | 3 to 5% |
| The same, but few hedges until one has won (`SCOUT` in `c484a6c2`) | 460, 327, 263 | 3 to 5% |
| The same, and no gateway is ever left (`STAY` there) | 230, 260, 197 | 3% |

So hedging gains nothing there, and can cost. The busiest gateway's window is the last to open after a takeover, so its hedges win although it is sound, and its third of all traffic moves to one neighbour. The lab overstates that,
since all senders of a gateway move as one client. Never leaving avoids it, but leaves nine tenths of a slow gateway's users where they are.

## On 64 machines

These runs had the first variant. [The routes' entry](routes-on-64-machines.md#the-second-build) has the method. Waits are p50 / p99 / p99.9.

| | The usual client | Hedging | Sends repeated |
| --- | --- | --- | --- |
| 40,000 a second at 20% loss | 34 / 163 / 340 | 32 / 133 / 214 | 2.2% |
| Again, with another seed | 33 / 59 / 93 | 37 / 172 / 283 | 2.0% |
| 120,000 a second, which overloaded that build | 168, and 1.5% refused | 1,335, and 6% refused | 82%, against 18% |

The answer's stage fell from 34 to 44% of the slowest waits to 7 to 13%, which is what hedging is for. But in both hedged runs one slow leader's handoff made half of the tail, and the hosts change from run to run.
**So these runs do not show a gain in the p99.** The last row is why free hedges went. The final policy has not run on separate machines.

What does show a gain is the three cases: a client leaves a gateway that pauses for 400 ms of every 450 and is back at a median of 6 ms, returns to its preferred one, and gets past a frozen one behind a load balancer in 2.5 s.

## Counting only the hedges that win promptly

After a takeover, a hedge that wins has mostly waited long itself. So `8fb23807` tried not to count one against a gateway if the send took over four usual waits and 100 ms. It ran on 8 s of `mixed-bad-hosts` again, with its stutters, slow disks,
power loss and surge, and seeds 5601 to 5604.

| | p99 | p99.9 |
| --- | --- | --- |
| No hedging | 172, 145, 144, 173 | 286, 181, 176, 233 |
| Hedging | 201, 184, 144, 205 | 233, 230, 224, 227 |
| Only prompt hedges count | 203, 184, 144, 203 | 233, 230, 224, 227 |

It changes nothing, so it was taken out. Hedging still costs up to 27% there.

## What is left

Feeds and subscriptions keep their own way of finding a faster node. A gateway whose copy reaches the leader second answers only from the log, so hedges are slower than they could be.
