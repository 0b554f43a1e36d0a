# A gateway on a thin line leads, since its transport never gets sure of the line

**Found by** the lab's test `a_leader_on_a_thin_line_is_passed_over_and_its_own_users_are_served`, which began to pass or fail with unrelated changes.

**How it showed.** The gateway on 20 Mbit/s led until it closed early, and that slot's p99 was 380 ms.

**Cause.** The transport is sure of a rate after three full periods. But its first cut already stops the gateway's copies, so the line may not run full again. The trial before a turn missed the line too:
a transport that has cut its rate holds the pings itself and serves some links first, and three prompt echoes cleared the line.

**Fix.** While the transport's limit is below a leader's need, a trial also fails if half of the echoes are late. Two failures confirm the limit, and the gateway declines until that has loosened enough.

**Wrong guesses.** We blamed [lines in doubt](distant-users-wait-after-two-attempts.md) at the chain's start. That mend passed the test until the next rebase. Nine pings in place of three did not help.
With only the first half of the fix, the gateway stopped declining once its turn had passed, and its users' p99 rose to 114 ms.

**Cost.** A gateway whose transport has cut its rate can be made to decline by half of its witnesses.

**Test.** The lab's test, unchanged, which failed without either half.
