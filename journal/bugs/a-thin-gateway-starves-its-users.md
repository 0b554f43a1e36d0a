# A gateway on a thin line held its own users back for seconds

**Found by** `lab::a_leader_on_a_thin_line_is_passed_over_and_its_own_users_are_served`, in which two seeds of 48 were bad at `282cdcc6`, where one may be. It is half of K34.

**How it showed.** The throttled gateway's users needed a twentieth of its line, and their p99 grew to 1.9 s and stayed there. They waited for its window, and were refused.

**Cause,** from the code and from traces of other seeds; the bad seed itself was not traced. The window was the pacer's limit times 10 ms. A low limit also lengthens the tick between sends, to 40 ms at 500 KB/s, and with it the trip.
So the gateway could use only a seventh of its limit. The pacer raises only a limit that is used up, so one that was measured too low stayed, apart from doubling every 4 s.

**Fix.** The window covers the tick as it covers distance. A gateway can then forward over a third of its limit.

**Test.** `saving::a_gateway_on_a_thin_line_can_forward_a_third_of_its_limit`

**What is left.** In the other bad seed the gateway took its turn on the thin line, and was deposed.
