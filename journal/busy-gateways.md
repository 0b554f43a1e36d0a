# The tails at busy gateways

## The questions

In [the last series](lighter-leader-on-64-machines.md), two busy gateways refused users at 120,000 a second, and in bursts the busiest one had three quarters of the slowest waits.
Neither shows in virtual time, and one machine has no processor time for such runs.

1. What holds those gateways up: their machines, their windows, or a limit that the transport wrongly finds on their lines?
2. Does a leader that carries nothing have a shorter tail when calm?
3. What do the release's defaults give, in turn with the bare program and with 0.3.0, and in `fifth-gone`?
4. Do the users of a witness that is behind gain if another witness answers them?

The smallest cluster that answers has all 64 gateways, since what reaches those on duty grows with their number.
