# A sign-off that is ordered as a partition ends is too low

**Found by** the simulator: `losses` 1100002151, 1100004874 and 1100007462, under version 5.

**How it showed.** The chain did not resume after the sign-off, and its last saved fragments never settled.

**Cause.** The three traces agree. Seven gateways lose their disks, which is a quorum, and a partition hides some of those losses. The operators look within 56 ms of its end, and order the slot that the statuses name.
Within two seconds the statuses name a higher one, since a quorum may have forgotten any published slot. Nobody looks again.

Nothing was lost in 1100007462. Its fragment 162 lay above the floor because it had no certificate, and it settles once the chain goes on.

**Not fixed.** A second order resumes the chain. Two attempts had each gateway raise its own operator's order, and both made the three seeds pass under version 5.

| Attempt | Why it went |
| --- | --- |
| Raise it to any slot that the gateway waits for, below the first that it has armed since the order (`ee79556f`) | **It lost promises.** The takeover that waits for a sign-off is armed before the order, and opens after it. The tester `mandates`, a model, cut that slot's holders off, and the gateways signed it off with no operator. |
| Raise it only if a quorum says that it has no record, and the gateway has armed nothing above the order (`ebdbb9e8`) | That passed the tester's case. But in a large set, a leader and seven witnesses can be outside that quorum, cut off, and still saving in a slot that the others have forgotten. This was argued, and not run. |

Halts that name a slot would have the second fault too. No node in reach can tell those holders from destroyed ones, so giving their slots up is a decision for operators.
What is left to try is an order in which they make that decision beforehand.

**Tests.** `one_order_is_enough_though_a_partition_hid_the_lost_disks` is expected to fail, and `a_second_order_resumes_the_chain_after_one_that_was_too_low` passes. The first attempt fails
`a_sign_off_reaches_no_later_slot_whose_witnesses_are_merely_missing`, and the case `gateways-sign-off-a-slot-that-ran-after-the-order`.
