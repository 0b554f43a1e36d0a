# E9: a sign-off makes gateways contradict their forgotten votes

**Found by** the project's own campaign of lost disks, `losses` seed 33331 on an earlier commit, which a model ran. The plans were then changed to leave three disks, and the manual got a warning.

**How it showed.** Every disk of a set was wiped. The statuses named slot 0, the operators signed it off, and the gateways voted again in slots that they had voted in. That can be slashed.

**Cause.** A gateway with an empty disk takes its horizon from its peers' highest wishes. When too few have a disk, a peer that had been signed off gave the operator's slot as its wish.
So the horizon rested on that slot being high enough, and nothing checked it. It did not take the loss of every disk: survivors that had been away name too low a slot,
and a mistyped slot outvotes survivors that know better.

**Fix.** Such a peer's answer is a true bound, whatever its operator named.

- It is at least every credible wish that the peer has heard. Each vote needed a quorum's synced wishes, so that is enough if it has heard more disks than can be outside a quorum.
- Otherwise it is at least 17 slots past its clock at its start, which is the furthest that any gateway can have wished, or the end of the ledger's schedule if that is nearer.
- The statuses name that slot, so one sign-off is still enough. After too low a one they name the right one.

With so few disks the end of the final log may be gone too, and the chain could go on from below its settled log. So in that state, and only then, `tw_signOff` is refused as
`ledger_unavailable` until the gateway has seen a second block and holds the settled log. The second block has any batch that the inbox took before the loss.
A chain that has lost every disk thereby resumes from its settled log.

**Wrong turns.** Going by the clock alone left a chain with a schedule of four slots waiting 24 s for the slot to be published. Going by the clock whenever the usual horizon
cannot be had was dropped unbuilt, since it would start the next slot 32 s early after far smaller losses. The first version read the clock once, at the start. Two of 700 seeds of `losses` then named the
schedule's last slot, since one clock had been an hour ahead for that moment. It counts back from the present time instead, and those seeds are a test.

Another independent tester, a model, then had the emptied gateways come back on clocks 100 s slow, which lowered the bound and got an honest leader slashed. So in that state a sign-off is also refused while the
gateway's clock differs from the ledger's, and the bound cannot fall after a sign-off. `with_too_few_disks_left_a_sign_off_needs_a_right_clock` and `a_clock_that_steps_back_after_a_sign_off_lowers_no_horizon` were seen to fail before.

**What is left.** If the ledger's time is as slow as the gateways' clocks, the bound is too low. The bound by the clock fails if the chain had [leapt ahead on wrong clocks](../docs/protocol.md#time) and no disk shows it. With just enough disks left,
two liars among them can understate. Final entries that had not settled are lost with a quorum's disks, and a follower that holds them stops.

[The fix of bug 48](bug-48-restarts-before-the-start-time.md) lets a chain run far ahead before the genesis time, and an independent tester, a model, got an honest gateway slashed that way. For a start before that time the bound is
therefore the schedule's end (`before_the_genesis_time_only_the_schedule_bounds_forgotten_votes`, seen to fail without it). It stays open for a chain that is still over 17 slots ahead in its first six minutes after that time,
and then loses a quorum's disks with the ledger not knowing how far it had come.

**Cost.** After the loss of a quorum's disks, the next slot starts up to 32 s early and its leader keeps the log that long. A sign-off waits up to one block.

## Tests

- Simulator: `no_sign_off_makes_gateways_contradict_the_votes_that_they_have_forgotten` (no disk left, or two that had been away), and the unit test `a_sign_off_of_too_low_a_slot_lowers_no_horizon`.
  Both were seen to fail without the fix. A simulated run with five disks of twelve left and a mistyped slot passed without it too, and was dropped.
- `with_too_few_disks_left_a_sign_off_waits_for_the_ledger` in the API's tests.
- On real processes, by a script that is not kept: all eight folders were deleted in slot 10. A sign-off 2 s later was refused. Another 8 s later the statuses named slot 28,
  saving resumed 1.3 s after its sign-off, and the log settled on with no proof of lying. 400 seeds of `losses` passed.
- An independent test of the operator's tools found the survivors that had been away on real processes meanwhile (its find 7): five honest witnesses lost their stakes.
  Its case needed the statuses to name too low a slot, so it cannot set up. Its replacement, `cases/empty-disks-slashed-after-a-sign-off-of-the-named-slot`, types that slot. It fails on the release and passes here.
- **One test was wrong, and was changed.** `a_sign_off_restarts_a_chain_that_has_lost_most_of_its_disks` signed off the running slot and the next, whatever the statuses named.
  In one seed that is not enough once the horizon respects the survivors' wishes. It now signs off the slot that the statuses name, as the manual says. Its faults, seeds and limits are the same.
- `cases/empty-disks-on-slow-clocks-slashed-after-a-sign-off` (the sign-off is refused) and `cases/honest-gateways-slashed-after-a-sign-off-ahead-of-the-clock` (nobody is slashed) are right, and so are their controls.
