# An empty gateway with a fast clock names a slot that the others refuse

**Found by** an independent test of the fixes for backups, which a model ran.

**How it showed.** After the loss of a quorum's disks, one gateway's clock was 300 s fast. Its status named a slot far ahead. Operators sign off the highest slot that is named, and all the others refused that one.

**Cause.** A gateway that is starting sends no presence, so empty ones had no common time. Each bounded [the forgotten votes](e9-sign-off-and-forgotten-votes.md) by its own clock.

**Fix.** A gateway whose start drags on tells the others its clock. Once five are heard, the bound goes by the time that over a third have reached, three at least, or by the ledger's if that is later. Fewer fast clocks or liars move nothing, and with more all gateways name the higher slot.

**Options that lost.** The ledger's time alone: it can be the slow one. The median: too high a slot costs time, and too low a one stakes. The third fastest, which we built first: three wrong clocks of 64 then cost everybody a minute.

**Cost.** One message, `Starting`, twice a second from a gateway that cannot finish its start.

**Tests.** `protocol::empty_gateways_name_one_slot_to_sign_off_though_some_clocks_are_fast` and `sim::one_fast_clock_among_empty_gateways_does_not_raise_the_slot_to_sign_off`. Each was seen to fail without the fix.
