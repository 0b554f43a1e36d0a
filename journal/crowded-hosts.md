# Leaders on crowded hosts

**The problem.** One leader on a slow host made a third to three quarters of a run's slowest waits, though leaders could already decline.

**How we knew.** We laid each leader's steal time from `/proc/stat` beside the p99 of its slot, in one run on 64 machines at 20% loss. Slots with a fault are left out.

| The leader's host took, during its turn | The slot's p99, ms |
| --- | --- |
| About 1% or less | 49, 56 |
| 2 to 4% | 57, 60, 60, 65, 70 |
| 5 to 8% | 64, 66, 88 |

The two seconds before a turn foretold its steal time within about three points. The gateway that lost 8% did not decline.
In a second run, the slowest sound turn had a p99 of 111. Its leader had lost 9% before the turn, lost 20% in its first half second, and kept it.

**Why it acted too late, or never.** A gateway judged itself by how late its timers fired.

- That sees only stalls that begin in a sleep which the timer ends. In `simulate` it showed about half of the stolen time.
- It is noisy, so its bound had to be 2.5 times the median gateway's.
- It was switched off during a turn, because users' load delays timers too. So a host that turned bad in a turn went unnoticed.

| Option | |
| --- | --- |
| A lower bound for the timers' lateness | Nodes that share a machine differ that much by chance, and would decline for nothing. Not built. |
| The timers during a turn too, less the thread's wait for a core | A leader's loop seldom sleeps until its timer, and waits for a core a fifth of the time. Not built. |
| The leader's own time to save | Users and distance drive that. [Rejected before](stepping-aside.md). |
| **The kernel's steal time** (built) | It is exact, no user can raise it on a sound host, and nodes that share a machine all have the same. |

A gateway now passes its turn on at 1.75 times the median, and the timers stay for kernels that count nothing. A presence carries the larger of the two in its old field, so nodes of 0.6.0 read it as before.

**The cost.** Where hosts differ, more gateways decline: by the spread of `rented`, about a third in place of a quarter. They earn no leader's share meanwhile, and are no hubs.

**Not shown.** The gain has not been measured alone. A simulated machine loses a constant share, and the timers already caught its worst ones.
