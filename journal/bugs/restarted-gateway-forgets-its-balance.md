# A gateway that restarts while the ledger is down forgets that it has no money

**Found by** a model that tested fees, by reading.

**Cause.** The funds were not stored, and a gateway that has not heard them goes on as if it could pay. The other leaders still know better, and serve it about 450 KB a slot.
So what it vouches for waits, where it should be refused at once and go to another gateway. It also runs up debt, which lies within the manual's bound.

Of 46 transactions of 100 KB, sent one at a time, none was refused and three waited for over a second. Without the restart, 128 of 131 were refused and none waited. A funded gateway is not affected, and the ledger's first block ends it.

**Fix.** It stores the funds that it reads, in the file `funds`, and starts from those. Taking a gateway for poor until it has heard would refuse the users of funded ones for the whole outage.

**Left.** A gateway that has lost its folder goes by the genesis until it hears the ledger. Any restart still forgets what the last five minutes will cost.

**Tests.** The case `restarted-gateway-forgets-that-it-has-no-money`, and `a_gateway_that_restarts_without_the_ledger_knows_that_it_has_no_money` in `settle`.
