# Gateways that are moved while the chain goes on give up their votes (open)

**Found by** an independent test of [the fix for backups](bug-e8-backups-count-as-liars.md), its find 2, which a model ran.

**How it showed.** Two gateways of eight were moved, and a third died meanwhile. The two came back blank, and the chain waited for a sign-off with seven gateways up.

**Cause.** A copy was given up as soon as the log had passed its last vote. That shows that the chain went on, and not that this key did. A blank gateway cannot say that it did not arm the slots that it missed, and a restarted one can.

**The attempt, which was undone.** Peers tell a starting gateway the highest wish that they have heard from it, and forget that when they restart. If enough to meet every quorum remembered one, and none of those a wish that the copy lacked, the copy was believed.
That made the case right.

A second independent test, also by a model, then lost a saved promise with it, and had three honest gateways slashed. They were backed up, started again and cut off. Behind a later partition they gave receipts, crashed, and came back on the backups.
The peers had stayed up and heard nothing, and so bore the backups out. The wrong guess was that a gateway which acts is heard by a quorum. A witness gives receipts to the leader alone, in slots that it never wished for.

Those two runs look the same to every node that is left, so no rule on peers' answers can tell them apart. A wait is better than a lost promise, so a copy that the log has passed is given up, and [`vouch` undoes that](bug-new-moved-from-a-full-disk.md).

**Tests.** The simulator's `gateways_that_are_moved_while_the_chain_goes_on_keep_their_votes_for_the_next_crash` and the case `moved-gateways-and-one-crash-stop-the-chain` are expected to fail.
The protocol's `peers_that_have_heard_no_later_wish_do_not_bear_a_copy_out` and the case `backups-borne-out-by-peers-that-were-cut-off` keep the attempt from coming back. The tester saw that case fail with it.
