# A sign-off of the whole schedule

An emptied gateway needs true answers from a quorum of others to be sure how far it has voted. A sign-off used to let it in on one answer fewer, or on its peers' guesses.
That left [a loss](bugs/liars-hide-a-slot-after-a-sign-off.md), [orders that were too low](bugs/one-sign-off-is-not-enough.md) and [a wait of five minutes](bugs/disks-lost-before-the-start-time.md). Three rules replace it:

1. A sign-off lets an unsure gateway in only if it covers all that was published at that gateway's start.
2. So that gateway names this slot for as long as it is unsure, and so do the peers that hear it and lack a quorum.
3. The chain goes on right after the signed-off slots, as it does after fast clocks. From version 6 the ledger publishes more at once.

They remove the guessed stand-ins, the count of disks that "remember", the use of posted receipts as answers, the odd generations and the wait for the clock.

| Other option | Why not |
| --- | --- |
| Bound the forgotten votes by the clock and 17 slots | Three liars of eight can drive the chain further ahead, and so can wrong clocks. |
| Let the gateway vote again, but deny nothing | Its forgotten votes hold denials too, which a new vote can contradict. |
| Have the ledger pardon a gateway that said it was emptied | A liar would say so, and lie for free for six minutes. |
| Rules 1 and 2, with the wait for the clock | Three lost disks of eight would stop saving for over five minutes, and so would one behind a partition. |
| Have the status name no slot until it is steady | It is steady all through a partition, and still too low. |

These were argued, and not built. [An earlier leap](bugs/e9-sign-off-and-forgotten-votes.md) was undone because it had no slot to turn to, which the ledger's early block mends.

Our first version had a bug, which `victims::a_restarted_gateway_claims_…` showed. A node that missed the leap and came back while the ledger was down never asked its peers for the new epochs, since its schedule looked long.
A gateway now asks when its peers wish beyond its schedule, and a follower once its log has stood still for 3 s (`nodes_that_missed_that_leap_get_its_schedule_from_their_peers`).

At first gateways went by that timer too, which changed the draws of every simulated stall. `a_gateway_that_loses_its_disk_still_has_its_users_paid` then left one promise of 121 unclaimed, and nine other seeds none.
It is no bug of the product: the transaction was ordered again at its promised index, 759, so nothing was owed. The simulator still counts it as lost, since that index was vacant for a while, and this count is not mended. The commit "Ask peers for epochs whenever the log stands still" has that code.

## Tests that changed

| Check | Change |
| --- | --- |
| The simulator's limit on a lead | It counts from the signed-off slot, but only if a gateway could really be unsure when operators looked. |
| Its excuse for a stall after a sign-off | It lasted five minutes, if a quorum had lost its disks. Version 6 now has none. Older versions have one until the next epoch, on the wider condition above. |
| Two simulated runs that time a sign-off | Their limits count from that epoch on old versions, and hold unchanged in new runs on version 6. |
| `a_late_batch_does_not_overturn_a_sign_off` | It needed the old wait for its late batch, and now keeps the others from the ledger for that time. |
| `victims::a_restarted_gateway_claims_…` | It ends by waiting for a leader's turn, so it has a schedule of 28 slots. |
| Unit tests of stand-ins, the named slot and odd generations | They assert the new rules. |

## Costs

- **The chain runs up to six minutes ahead of the clock**, less the time that operators took to agree. One leader keeps the log until it fails or the clock has caught up. If it lies, it can move the headers' time that far.
- A gateway that restarts meanwhile can stay unready for half a minute, as on any chain that is ahead.
- Transactions that were signed before the leap expire with it, and their senders are told so.
- Before version 6 the chain waits for the next epoch, which takes up to a minute. That is new where less than a quorum lost its disks, and it was five minutes where a quorum did.
- An emptied gateway that is merely cut off names the schedule's end too, and one liar can pose as such a gateway. Operators who follow it cause a needless leap.
- A gateway that starts empty after the order has a later bound. If the chain needs it and too few can answer it, that takes a second order.
