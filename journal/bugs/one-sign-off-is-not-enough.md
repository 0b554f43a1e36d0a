# A sign-off that is ordered as a partition ends is too low

**Found by** the simulator: `losses` 1100002151, 1100004874 and 1100007462, under version 5.

**How it showed.** The chain did not resume after the sign-off, and its last saved fragments never settled.

**Cause.** The three traces agree. Seven gateways lose their disks, which is a quorum, and a partition hides some of those losses. The operators look within 56 ms of its end, and order the slot that the statuses name.
Within two seconds the statuses name a higher one, since a quorum may have forgotten any published slot. Nobody looks again.

Nothing was lost in 1100007462. Its fragment 162 lay above the floor because it had no certificate, and it settles once the chain goes on.

**Fix.** An emptied gateway names the end of its schedule [for as long as it is unsure](../sign-off-of-the-whole-schedule.md), whatever it knows of other disks. So the highest slot that is named is enough, even during a partition.
A gateway that hears none of the emptied ones can still name a lower slot, and the manual has operators take the highest. The simulator's operators are unchanged.

**An order that is too low stays so.** Two attempts had each gateway raise its own operator's order, and both made the three seeds pass under version 5.

| Attempt | Why it went |
| --- | --- |
| Raise it to any slot that the gateway waits for, below the first that it has armed since the order (`ee79556f`) | **It lost promises.** The takeover that waits for a sign-off is armed before the order, and opens after it. The tester `mandates`, a model, cut that slot's holders off, and the gateways signed it off with no operator. |
| Raise it only if a quorum says that it has no record, and the gateway has armed nothing above the order (`ebdbb9e8`) | That passed the tester's case. But in a large set, a leader and seven witnesses can be outside that quorum, cut off, and still saving in a slot that the others have forgotten. This was argued, and not run. |

Halts that name a slot would have the second fault too. No node in reach can tell those holders from destroyed ones, so giving their slots up is a decision for operators.

Take an order for slot N, on a chain where a quorum has lost its disks.

1. In one run nothing has run above N. In another, that quorum has made entries final in N + 2 while the ledger was down, and only an absent follower still holds them.
2. Every node in reach, and the ledger, has the same state and gets the same messages in both. That is so even if all gateways are in reach.
3. So a design that resumes the first run on that order resumes the second too, on the same log.
4. It then loses final entries of a slot that nobody has signed off. Today the chain waits, and keeps them once the follower is back.

What is left is an order that gives up every published slot beforehand. Operators can give that today, by naming the schedule's last slot. As the meaning of every order, it would let one lose more than the slot that it names, to save a second command.

The tester `b-ledger`, a model, could not refute this for an order that has been given.

**Tests.** `one_order_is_enough_though_a_partition_hid_the_lost_disks` was expected to fail, and passes with the three seeds added. Operators who look again had made those pass too (`b4d3a3af`), which was undone as a weaker test.
The second run is `an_order_that_is_too_low_loses_nothing_of_the_later_slots_that_an_absent_follower_holds`. The first attempt fails
`a_sign_off_reaches_no_later_slot_whose_witnesses_are_merely_missing`, and the case `gateways-sign-off-a-slot-that-ran-after-the-order`.
