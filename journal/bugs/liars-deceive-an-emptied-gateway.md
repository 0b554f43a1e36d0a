# A leader and two liars deceive an emptied gateway

**Found by** a model that wrote out the safety argument. [Its entry](../third-false-answer.md) has the two gaps.

**How it showed.** In tests of the real gateway, in a set of eight:

1. A gateway that had given a receipt lost its disk, and heard five peers, three of them liars. It then sealed the slot as unarmed.
2. A gateway wished for a slot, lost its disk, and rejoined knowing nothing of it. Another counted that wish into a quorum, sealed, and lost its disk too. The first told it in good faith that nobody had wished, and it rejoined below its seal.

**Cause.** An emptied gateway did with the answers of a bare quorum, which bear only two liars. And it answered for wishes that it could no longer know of.

**Fix.** It waits for a quorum of others. It gives a peer that peer's own answer back, or says that it is unsure. After a sign-off it goes by the receipts on the ledger too.
[The design](../emptied-gateway-waits.md) has the reasons, an earlier attempt, and what is left.

**Cost.** An emptied gateway cannot complete a bare quorum any more, so the chain then waits for another gateway or a sign-off. Two liars of eight can keep it out until the chain has passed the published schedule.
A peer that was emptied while this gateway was down does not count for as long. So if two disks of eight die together and a third gateway stops between their replacements, the second waits up to six minutes.
The tester `b-core`, a model, showed that on real processes. Those are the very answers of the second gap, so the wait stays.

**Tests.** `a_leader_and_two_liars_hide_no_slot_from_an_emptied_gateway` used to assert the first gap, and now asserts the wait. `a_forgotten_wish_hides_no_seal` and its twin for version 5 were expected to fail, and pass.
The case `emptied-gateway-completes-a-bare-quorum` shows the wait on real processes, and that a return and a sign-off both end it.

The simulator's mix `denials` plays the first gap on whole clusters. With the old rule, which `scripts/mutants` has as `emptied-gateway-completes-a-quorum`, 29 of seeds 1 to 300 failed: an honest gateway contradicted itself or
the final log forked. With the fix, none of seeds 1 to 600 did. The mix does not aim at the second gap, which needs an exact order of messages.

Two cases relied on the old rule. `one-empty-disk-in-an-early-slot-needs-a-sign-off` now has one more gateway up until the emptied one votes. `emptied-disks-that-ran-once-bear-backups-out` asserts the wait, and has the missing gateways return.
