# Gateways that are moved while the chain goes on give up their votes

**Found by** an independent test of [the fix for backups](bug-e8-backups-count-as-liars.md), its find 2, which a model ran.

**How it showed.** Two gateways of eight were moved, and a third died meanwhile. The two came back blank, and the chain waited for a sign-off with seven gateways up.

**Cause.** A copy was given up as soon as the log had passed its last vote. That shows that the chain went on, and not that this key did. A blank gateway cannot say that it did not arm the slots that it missed, and a restarted one can.

**Fix.** Peers tell a starting gateway the highest wish that they have heard from it, and forget that when they restart. If enough to meet every quorum remember one, and none of those a wish that the copy lacks, the copy is believed.
A later run could have voted up to the copy's last wish without wishing again, so the log must have left those slots too. The doubt is not stored: it lasts until the gateway rejoins, which waits 0.3 s for more answers.

**Left.** If too few peers stayed up, a move looks like a backup whose later run nobody remembers. The gateway takes the safe side and goes blank, and [`vouch` undoes that](bug-new-moved-from-a-full-disk.md).
The same goes for a gateway that stopped between a wish and its vote, if the chain then stands in that slot, and for a copied folder that never wished.
Peers that stayed up but were cut off from the whole of a later run bear a backup out wrongly, unless three others or a certificate refute it.

**Tests.** The simulator's `gateways_that_are_moved_while_the_chain_goes_on_keep_their_votes_for_the_next_crash`, and `a_backup_is_not_taken_for_a_move_while_the_chain_goes_on` for the opposite.
The case is `moved-gateways-and-one-crash-stop-the-chain`.
The first test was seen to fail with the fix switched off. The case came out right, as did `backups-deny-their-receipts` with and without `MOVE=1`. No new random seeds were run.
