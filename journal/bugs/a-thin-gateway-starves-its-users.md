# A gateway on a thin line held its own users back for seconds

**Found by** `lab::a_leader_on_a_thin_line_is_passed_over_and_its_own_users_are_served`, in which two seeds of 48 were bad at `282cdcc6`, where one may be. It is half of K34.

**How it showed.** The throttled gateway's users needed a twentieth of its line, and their p99 grew to 1.9 s and stayed there. They waited for its window, and were refused.

**Causes.** That seed was not traced. Three that showed the same more mildly were (22, 41 and 46 at `94570864`).

1. The pacer had measured the line rightly, at about 2.4 MB/s, and the gateway then sent little. A burst came, and the reports lagged behind it. So three times as much seemed to be sent as carried, beside a queue of 8 to 14 ms.
   The pacer took the line to have slowed down, dropped its floor, and cut to the idle rate of 120 to 260 KB/s.
2. It raises only a limit that is used up. But the window was the limit times 10 ms, and a low limit also lengthens the tick between sends, to 40 ms at 500 KB/s. So the gateway could use a seventh of its limit.

**Fix.** A measured line counts as slower only if it has a long queue, or keeps dropping what is sent. The window covers the tick as it covers distance, so a gateway can forward over a third of its limit.
With the second change alone, the test's worst lasting wait was 264 ms. That build had other changes too, which drew the seeds anew.

**Tests.** `net::a_measured_line_is_found_to_have_slowed_down_only_by_drops_or_a_long_queue`, `saving::a_gateway_on_a_thin_line_can_forward_a_third_of_its_limit`

**What is left.** In the other bad seed the gateway took its turn on the thin line, and was deposed.
