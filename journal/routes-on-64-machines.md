# The routes on 64 machines

## The question

Should the leader send the bodies, or a hub in each zone pool them? One machine has no limit on a leader's line and no slow hosts, and those are what the two designs trade. So this needs a machine for each gateway, with loss.
