# A gateway on a thin line held its own users back for seconds

**Found by** `lab::a_leader_on_a_thin_line_is_passed_over_and_its_own_users_are_served`, in which two seeds of 48 were bad at `282cdcc6`, where one may be. It is half of K34.

**How it showed.** The throttled gateway's users needed a twentieth of its line, and their p99 grew to 1.9 s and stayed there. They waited for its window, and were refused.

**Causes.** That seed was not traced. Three that showed the same more mildly were (22, 41 and 46 at `94570864`).

1. The pacer had measured the line rightly, at about 2.4 MB/s, and the gateway then sent little. A burst came, and the reports lagged behind it. So three times as much seemed to be sent as carried, beside a queue of 8 to 38 ms.
   The pacer took the line to have slowed down, dropped its floor, and cut to the idle rate of 120 to 260 KB/s.
2. It raises only a limit that is used up. But the window was the limit times 10 ms, and a low limit also lengthens the tick between sends, to 40 ms at 500 KB/s. So the gateway could use a seventh of its limit.

**Fix.** One cut at most halves a measured rate, unless the line has a queue of over 50 ms or keeps dropping what is sent.
Letting the window cover the tick too (`94570864`) is undone: where all lines are thin, the larger windows [overran the leader](longer-links-stop-saving.md#sizing-a-limited-window-by-distance-undone). So the second cause remains.
We first kept the floor unless there was a queue of 30 ms or a drop (`3bc61f48`), which mended seeds 41 and 46, but not 22. Asking for 50 ms (`40e94cb8`) mended that too.
But it also kept a floor that had been measured too high, and took seed 47 from 241 to 588 ms.

**Tests.** `net::a_measured_rate_is_more_than_halved_only_for_lasting_drops_or_a_long_queue`

**What is left.** In the other bad seed the gateway took its turn on the thin line, and was deposed.
