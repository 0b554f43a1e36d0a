# Two old disks stall a chain that restarted on fast clocks (open)

**Found by** 10,000 fresh `crashes` seeds from 4,500,000,000, on the product of `f6f5b575`. Seeds 4500002754 and 4500004783 fail.

**How it shows.** Both have eight gateways that all restart on clocks which are minutes ahead. Later, two come back on old disks amid more power cuts. Saving has not resumed 10 s after the last fault.

**Cause.** It is not traced. Both pass on `143f1028`, and the first fails on 0.4.0. The suspect is [the wait of a gateway that has lost its record](../emptied-gateway-waits.md), since the gateways that restarted last never rejoin in the first.

**Test.** `saving_resumes_when_two_old_disks_follow_a_restart_on_fast_clocks` is expected to fail.
