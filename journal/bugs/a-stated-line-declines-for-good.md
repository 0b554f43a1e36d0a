# A gateway with a stated line declined for good

**Found by** a real run of 18 gateways that state lines of 105 Mbit/s, whose witnesses failed in turn on crowded cores. At its end 13 declined to lead, though their lines had room.

**Cause.** A leader that falls behind on a thin line declines for as long as its limit is low. A measured limit doubles every 4 s, which ends that. A stated one never changes, so one backlog
lasted until the next restart on any line stated as under 107 Mbit/s. In `simulate`, a surge of one second left 43% of the next minute's turns kept. 0.5.0 kept all.

**To repeat it,** simulate eight gateways with `node.network.line_mbit_s = 100`, payloads of 1,000 bytes and `rate = [[0, 50], [0.5, 8000], [1.5, 50]]`, and read `turns_kept_percent`.

**Fix.** [That rule is gone](../merging-the-timing-rules.md#the-second-round). `turns_come_back_after_a_surge_on_lines_that_are_stated_as_thin` plays the scene above. The test itself has not run with the rule in.
