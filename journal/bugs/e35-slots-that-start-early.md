# E35: a slot can start 32 s early

**Found by** a comparison of the documents with the requirements, which a model did. They ask for slots of 2 s. A slot that starts early lasts until its own time is over. It stays so, and no code changed.

**Why.** The schedule gives each slot one leader and one time. Say that the leaders of the next six slots are down, which happens to 25 dead gateways of 64 about once in 400 slots. For those 12 s there are three choices.

| Who orders | What breaks |
| --- | --- |
| Nobody | Promise 10: saving stops for over 10 s with a quorum up, and for 2 s at every single dead leader |
| The last leader goes on | Its slot is as long as an early one would be, and after its own failure it cannot |
| The next live leader, early | That slot is long |

So a slot of over 2 s or a pause is unavoidable. We also thought of letting leaders take turns of 2 s while the chain is ahead. It would then never fall back to the clock, and each failure would add to its lead,
until it met the schedule's end and the transactions' expiry.

An early leader gains time and no power. It is still the scheduled leader of the slot that it signs for, and is deposed like any other if it stalls or [censors](e32-censor-that-gives-way.md).

A second model checked the argument, and found no hole.
