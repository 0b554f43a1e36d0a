# A sign-off that is ordered as a partition ends is too low

**Found by** the simulator: `losses` 1100002151, 1100004874 and 1100007462, under version 5.

**How it showed.** The chain did not resume after the sign-off, and its last saved fragments never settled.

**Cause.** The three traces agree. Seven gateways lose their disks, which is a quorum, and a partition hides some of those losses. The operators look within 56 ms of its end, and order the slot that the statuses name.
Within two seconds the statuses name a higher one, since a quorum may have forgotten any published slot. Nobody looks again.

Nothing was lost in 1100007462. Its fragment 162 lay above the floor because it had no certificate, and it settles once the chain goes on.

**Fix.** Once a quorum has said for 2.4 s that it has no record, a gateway raises its own operator's order to the end of the schedule. It does so only if a quorum has ordered, if it saw its operator's order come, and if it has armed no slot above that.
This needs no new rule, and serves every version.

**The first fix lost promises** (`ee79556f`). It raised an order to any slot that the gateway waited for, below the first that it had armed *since* the order. But the takeover that waits for a sign-off is armed before the order, and opens after it.
The tester `b-signoff`, a model, cut that slot's holders off, and the gateways signed it off with no operator. The case is `gateways-sign-off-a-slot-that-ran-after-the-order`, and the test
`gateways_raise_no_order_over_a_slot_whose_witnesses_are_merely_missing`.

Halts that name a slot were the first idea. They would need new rules, and a halt can leave before the partition's end is felt.

**What is left.** If the emptied gateways are a quorum only together with some that are out of reach, the higher slot costs up to six minutes, and the return of one gateway costs nothing. That choice stays with the operators.
A gateway that restarts after the order raises nothing either.

**Tests.** `one_order_is_enough_in_the_seeds_that_needed_two` and `one_order_is_enough_though_a_partition_hid_the_lost_disks`. The checker demanded a quorum of operators' orders for the very slot.
It now also counts a raised one, and fails a raise with no operator's order, with no quorum of lost records, or to a slot armed since the order.
