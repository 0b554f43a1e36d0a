# Gateways that are moved while the chain goes on give up their votes

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** Two gateways of eight were moved, and a third died meanwhile. The two came back blank, and the chain waited for a sign-off with seven gateways up.

**Cause.** A copy was given up as soon as the log had passed its last vote. That shows that the chain went on, and not that this key did. A blank gateway cannot say that it did not arm the slots that it missed, and a restarted one can.

**The attempt, which was undone.** Peers tell a starting gateway the highest wish that they have heard from it, and forget that when they restart. If enough to meet every quorum remembered one, and none of those a wish that the copy lacked, the copy was believed.
That made the case right.

A second independent test, also by a model, then lost a saved promise with it, and had three honest gateways slashed. They were backed up, started again and cut off. Behind a later partition they gave receipts, crashed, and came back on the backups.
The peers had stayed up and heard nothing, and so bore the backups out. The wrong guess was that a gateway which acts is heard by a quorum. A witness gives receipts to the leader alone, in slots that it never wished for.

We then wrote here that those two runs look the same to every node that is left. A second model saw that they do not: the later run had to ask for its horizon, and the peers had heard that.

**Fix.** Each gateway notes its peers' questions before it answers them. If it has heard a run of the asker's, and since then only the present question, it names the slot in which that run began.
A copy is believed if, with itself, a quorum names a run that began no later than its last vote. A peer that has restarted, or has heard another start, says nothing, so silence counts for nothing.

A later run needed N − quorum + 3 answers from others. Those and the quorum − 1 that bear the copy out share three, of which one is honest. That one has either heard the later run's question and is silent, or has heard the run and names a later slot.
A gateway's own answer used to count toward that number, and does not any more. The count must hold in each epoch in which the later run can have begun.

It rests on one assumption about time. The first presence that this honest peer hears of the copy's run must not come after the later run's question, and so after a stop, a copy and a start.

**Cost.** A new message. A start needs an answer from one more peer, which is still no more than a quorum. A copy that is not borne out waits a second before it votes as a blank one.

**Left.** With fewer peers that have stayed up, after a second start on the copy, or once it has skipped ahead, the copy is given up as before, and [`vouch` undoes that](moved-from-a-full-disk.md).
`testing/cases/backups/moved-gateways-a-crash-and-a-restart-stop-the-chain` is expected to fail. Peers could keep what they have heard on disk, which was not tried.

**Tests.** The simulator's `gateways_that_are_moved_while_the_chain_goes_on_keep_their_votes_for_the_next_crash` and the case `moved-gateways-and-one-crash-stop-the-chain` were expected to fail before, and are unchanged.
The protocol's `moves.rs` has the limits of the rule. `peers_that_have_heard_no_later_wish_do_not_bear_a_copy_out` and the case `backups-borne-out-by-peers-that-were-cut-off` keep the first attempt from coming back.
