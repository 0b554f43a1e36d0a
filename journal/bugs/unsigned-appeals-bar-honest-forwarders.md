# Unsigned appeals get honest forwarders barred

**Found by** a model that tested fees, by reading.

**Cause.** A leader counted an appealed transaction against the gateway that forwarded it, which never signs for it. Each forwarder took a share of an allowance from each appellant, and each leader forgives each forwarder
one such share. That evens out only if appeals are spread over the leaders. Liars that appeal in one leader's slots alone add a share each there, while one is forgiven.

So two liars fill an honest forwarder's 4 MiB with that leader, and can do so for all forwarders at once, for nothing. That takes 110 turns in a set of 8, which is half an hour. On paper it takes four hours in a set of 64, or 45 minutes with five liars.
The leader then serves those gateways only what it forgives, about 32 KiB a turn. Their users wait for the next leader. No promise breaks, and the manual's bound on money holds.

**Fix.** [Appeals are signed](../signed-appeals.md), and the leader counts them against the appellant.

**Tests.** `fees::unsigned_appeals_get_no_honest_forwarder_barred` was expected to fail. It played a forwarder's budget, which is gone, so it was rewritten: six liars in place of two, each in every turn, and a forwarder with no balance.
`liars_pay_for_all_that_they_appeal_and_get_nobody_barred` runs whole nodes in the simulator.
