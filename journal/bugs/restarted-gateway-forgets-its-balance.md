# A gateway that restarts while the ledger is down forgets that it has no money

**Found by** a model that tested fees, in the simulator. It is open.

The funds are not stored, and a gateway that has not heard them goes on as if it could pay. The other leaders still know better, and serve it about 450 KB a slot.
So what it vouches for waits, where it should be refused at once and go to another gateway. It also runs up debt, which lies within the manual's bound.

With 8 gateways, no balances and about 500 KB/s through one that restarts, the slowest answer took 9 s. A funded gateway is not affected, and the ledger's first block ends it.

**Way out, on paper.** Store the funds beside the newest block. Taking a gateway for poor until it has heard would refuse the users of funded ones for the whole outage.

**Test.** `sim::a_poor_gateway_that_restarts_while_the_ledger_is_down_keeps_nobody_waiting` is expected to fail.
