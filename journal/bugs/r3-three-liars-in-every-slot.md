# Three stakes could sit among every slot's witnesses

**Found by** a design review by reading, which a model did.

**How it showed.** In a model of the draw, not on processes. With zones of 21, 20 and 20, three gateways that each name a new zone were witnesses together in 95% of slots. A slot bears two liars.

**Cause and fix.** Those of [the small zones](07-small-zones-witness-every-slot.md). On genesis 4 the three sat together in under 1% of slots. On older chains the ledger does not admit them.

**What stays.** The schedule is public, so three liars can wait for a slot that has them all, whatever the draw. Beside two large zones of eight, four stakes still hold three seats of every slot.

**Cost.** None beyond that fix's.

**Tests.** `a_zone_of_ones_own_buys_no_seat_in_every_slot` and `an_older_chain_holds_back_those_whom_its_draw_would_seat_everywhere_but_not_those_behind_them`, both seen to fail without it.
