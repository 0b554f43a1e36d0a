# After a sign-off, liars hide a later slot from an emptied gateway

**Found by** the model that closed [the two other gaps](../emptied-gateway-waits.md), which left this one open.

**How it showed.** In a test of the real gateway. Six of eight armed slot 1, and one of them lost its disk. The leader and two liars denied that slot, and its two other holders reached nobody.
Operators signed off slot 0. The emptied gateway then sealed slot 1 as unarmed. That dropped a slot which nobody had signed off, and contradicted its own lost vote, for which it could be slashed.

**Cause.** Any sign-off of the running slot let it in on answers that bear only two liars.

**Fix.** It waits until it is sure, or until [all that it can have forgotten is signed off](../sign-off-of-the-whole-schedule.md). That page has the costs.
Entries whose holders reach nobody are still given up by such an order, as by any sign-off. But the order names their slot, and nobody signs anything twice.

Reading showed a second way. A gateway that read the board before it had heard how much was published went by its own schedule, which on an empty folder can be that of the genesis. It now waits for the ledger's word.

**Tests.** `after_a_sign_off_liars_hide_no_later_slot_whose_holders_reach_nobody` was expected to fail, and passes. `no_sign_off_stands_in_for_a_gateway_that_has_yet_to_hear_how_much_was_published` is for the second way.
