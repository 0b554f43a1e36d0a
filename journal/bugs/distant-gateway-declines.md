# A distant gateway without users declines every turn

**Found by** an independent test of the core, which a model ran.

**How it showed.** Two gateways that were 150 ms away and had had no user led none of their turns, and logged that their lines were too slow. No line was limited.

**Cause.** A coming leader pings its witnesses, and takes missing echoes for a thin line. It waited for the time that its users' transactions take to be saved, and 100 ms more. Without users that time is a guess of 25 ms.

**Fix.** It also waits until 100 ms after the fifth echo of its empty ping, and 600 ms at most. The delay in the peers' presences was considered as the measure, but a distant gateway
sets its clock by those, so it sees none.

**Cost.** A line that drops the pings is found up to a second later.

**Test.** `distance_does_not_make_a_line_look_thin_or_sound`, seen to fail without the fix.

In `testing/cases/saving/distant-gateway-without-users-never-leads` the two lead 8 of their 8 turns, with or without `--control`.
