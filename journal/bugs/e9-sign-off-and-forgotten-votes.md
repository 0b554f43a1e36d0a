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

Another independent tester, a model, then had the emptied gateways come back on clocks 100 s slow, which lowered the bound and got an honest leader slashed. So the bound goes by [the ledger's time](sign-off-waits-for-the-ledgers-clock.md) if that is later,
and cannot fall after a sign-off. `a_clock_that_steps_back_after_a_sign_off_lowers_no_horizon` was seen to fail before.

A chain can also be ahead of both clocks: after [a leap on wrong ones](../../docs/internals/handoffs.md#time), after restarts before the genesis time, or because the ledger's time is slow too. Its batches still settle, so the settled log shows that.
If it ends ahead of the time, the bound is 34 slots past its end. That allows for one takeover after the last batch, and for the wishes beyond it.

[The fix of bug 48](48-restarts-before-the-start-time.md) lets a chain run far ahead before the genesis time, and an independent tester, a model, got an honest gateway slashed that way. For a start before that time the bound is
therefore [near the schedule's end](disks-lost-before-the-start-time.md).

**The clocks' bound is gone.** A chain that got over 17 slots ahead of both clocks, and lost a quorum's disks before any of that had settled, left no trace of it, and an honest gateway was slashed
(`a_sign_off_reuses_no_slot_of_a_leap_that_nobody_remembers`). Only the schedule's end bounds that case, so it is now the only bound. That deleted the three estimates above.

| Option | Result |
| --- | --- |
| The end at the sign-off, and a leap there | The test passed and seven others failed: the chain ran 150 slots ahead, and then had no slot to turn to for 40 s. Undone. |
| The end at each gateway's start, and a wait for the clock (built) | The test passes, and the chain is never over 17 slots ahead. Saving resumes 332 s after the genesis in those runs, in which all disks go in the first seconds. |
| No leap without the ledger | Stops the chain after each outage that includes the ledger. Not built. |

The end at the start stays put while operators agree, so their time counts toward the wait. A gateway learns it from the ledger's leader, and tells its peers, whose statuses name the highest.
The leap came from the head start, which took slots that gateways sit out for a lead of the chain. It now leaves out those that are signed off or have no record.

Two mistakes of the first version (`fd168269`) were found by another model, and mended in `05333524`. An emptied gateway behind a partition heard too few disks and named the schedule's end, so about one run of lost disks in eight
waited five minutes for nothing. It names that only with a quorum in reach. And gateways on slow clocks took their start to be before the genesis time, and kept back slots that had run. That now needs a ledger with no block after that time.

That was not enough. The slashing on slow clocks had another cause: no epoch passed a filter by the clock, so all of none had enough disks (`b62f181a`). And with a quorum in reach, some of it emptied and the other disks cut off,
`losses` seeds 735000012 and 735000054 still waited for nothing. The schedule's end is now named only if a quorum is known to have no record, or after a sign-off that has not helped, and an emptied gateway stands in with it
only once that slot is signed off. So a loss in which some gateways stay dead can take two sign-offs.

**What is left.** Before the genesis time no clock will pass the slots, so the chain still leaps into the 18 that are kept back. Clocks that show a time after the genesis by mistake could have used two of those.
With just enough disks left, two liars among them can understate. Final entries that had not settled are lost with a quorum's disks, and a follower that holds them stops.

The simulator's `losses` plans still leave three disks. Named tests and the cases cover the loss of more. [Simulated nodes read the settled log](w8-simulated-nodes-never-read-the-ledger.md) in those tests.

**Cost.** After the loss of a quorum's disks, the chain waits until the lookahead and up to one epoch, less 32 s, have passed since the gateways' start: four and a half to five and a half minutes by default.
One run of `a_sign_off_by_a_bare_quorum_takes_effect_within_five_seconds` loses 11 disks of 16. Its five seconds count from the end of that wait.

[Later rules](../sign-off-of-the-whole-schedule.md) have replaced that wait, and the bound by the wishes that a peer has heard.

## Tests

- Simulator: `no_sign_off_makes_gateways_contradict_the_votes_that_they_have_forgotten` (no disk left, or two that had been away), and the unit test `a_sign_off_of_too_low_a_slot_lowers_no_horizon`.
  Both were seen to fail without the fix. A simulated run with five disks of twelve left and a mistyped slot passed without it too, and was dropped.
- The first of those kept only three kinds of violation. It fails on any but the loss of the log itself. Its operators sign 2 s earlier for that, since the simulator takes any wait of 10 s for a stall.
  `a_sign_off_restarts_a_chain_that_has_lost_most_of_its_disks` demands saving within 2 s of the sign-off.
- `with_too_few_disks_left_a_sign_off_waits_for_the_ledger` in the API's tests.
- On real processes, by a script that is not kept: all eight folders were deleted in slot 10. A sign-off 2 s later was refused. Another 8 s later the statuses named slot 28,
  saving resumed 1.3 s after its sign-off, and the log settled on with no proof of lying. 400 seeds of `losses` passed.
- An independent test of the operator's tools found the survivors that had been away on real processes meanwhile: five honest witnesses lost their stakes.
  Its case needed the statuses to name too low a slot, so it cannot set up. Its replacement, `testing/cases/sign-offs/empty-disks-slashed-after-a-sign-off-of-the-named-slot`, types that slot. It fails on the release and passes here.
- **One test was wrong, and was changed.** `a_sign_off_restarts_a_chain_that_has_lost_most_of_its_disks` signed off the running slot and the next, whatever the statuses named.
  In one seed that is not enough once the horizon respects the survivors' wishes. It now signs off the slot that the statuses name, as the manual says. Its faults, seeds and limits are the same.
- `testing/cases/sign-offs/empty-disks-on-slow-clocks-slashed-after-a-sign-off` and `testing/cases/sign-offs/honest-gateways-slashed-after-a-sign-off-ahead-of-the-clock` are right: nobody is slashed.
