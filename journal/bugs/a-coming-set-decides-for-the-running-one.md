# Less than a quorum could sign off, give up entries, or replace the attesters

**Found by** the tester `core`, a model (N1.3), for the sign-off. Its fixer found the other two by reading.

**How it showed.** Twenty gateways ran, and a set of twelve was published for later. Eight operators named one of its slots, and the running slot was signed off with it.

**Cause.** Orders were counted only in the set of the slot that they named. So were orders to give up. Votes for terms were counted only in the newest set, though other attesters get their mandate when an epoch is published.

**Fix.** Once version 8 of the rules is published, each takes a quorum of every set from the end of the inbox's log on. Operators who are leaving may name a slot of a later set.
Orders are counted again after each batch, since the log may have left a set behind. The announcement of a takeover needed no change: it counts seals, which follow every set's wishes.

**Option that lost.** Older chains could have had their leader refuse the order that completes a narrow quorum. But the eighth of twelve honest operators would then be refused too, and no order of theirs could ever complete the wide one.

**Cost.** While a set changes, an order can need more operators. Halts needed the same sets before. Chains keep the bug until they adopt version 8.

**Tests.** `inbox::board::sets::*`, and the case `operators-of-a-coming-smaller-set-sign-off-the-running-one`.
