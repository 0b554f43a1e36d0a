# The lab blames followers after a power cut

**How it showed.** One real run of `crashes`, with seed 77002, had `follower_falling_behind` in the 5 s after all nodes came back from a power cut. Its files were not kept, and the seed passes in virtual time.

**Likely cause.** We played the same cut with gateways that return 5 s after the followers. Followers lose what they had not synced, and nobody can give it to them until gateways are back. When saving resumes, the backlog makes them lack more for a moment.
The check then saw 5 s behind and a growing lack, and reported four of twelve followers in virtual time. With real processes, followers were level 0.6 s after the gateways returned.

**Fix.** The check now needs the chain to have saved something in the first 3 of those 5 s. A follower that is still stuck 2 s after saving resumes is reported as before.

**A second bug, in the simulator.** There the followers never used the relay again. An alarm that was set before its thread had started was lost, and any message hid that by setting it anew. With no gateway up, none came.

**Tests.** `lab::a_follower_has_two_seconds_after_a_stalled_chain_resumes`, and `lab::followers_that_start_long_before_the_gateways_…` for the alarm.
