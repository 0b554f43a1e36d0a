# Censors use up their victim's appeals

**Found by** a model that tested fees, by reading.

**Cause.** With fees, each forwarder took 256 KiB of one gateway's appeals, and then a trickle. Censors that gave way to appeals used that up. Nobody heeded the victim after that, so the next censor kept its turn, against promise 9.

**Fix.** [Appeals are signed](../signed-appeals.md), and have no budget.

**Test.** `a_censor_loses_its_turn_after_others_have_given_way_to_many_appeals` in the simulator. Before the fix it had one takeover without fees, and none with them.
Its first version passed on the old code: a tenth of the users were at other gateways, and one of those presumably appealed with a fresh budget.
