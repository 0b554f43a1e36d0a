# A sign-off of lost disks refuses the slot that the statuses name

**Found by** an independent test of the fixes, which a model ran.

**How it showed.** Restarts of leaders had put the settled log some slots ahead of the clock. Six of eight gateways lost their disks, and all statuses named slot 66.
The first empty gateway took the sign-off. The other five refused it, and named slot 31 from then on. Saving waited 37 to 87 s for the clock.

**Cause.** [The bound on forgotten votes](e9-sign-off-and-forgotten-votes.md) is 34 past a settled log that is ahead of the time. A gateway named and accepted that slot only while too few peers answered its start.
One that has signed off answers, so it counted as a third disk. Its answer was then left out as too far ahead of the clock.

That also left a hole, which I found by reading. The others' own answers lacked both that gateway's bound and their own. After a sign-off of too low a slot, they could have set a horizon below forgotten votes.

**Fix.**

- While too few live gateways have a record of the running slot, a gateway accepts a sign-off up to 35 past the settled log, and believes a peer's answer up to there. A sign-off gives nobody a record, so this holds until the chain goes on.
  It does not ask whether the log is ahead of the time, since that depends on when each gateway started. Later slots are refused as before.
- An empty gateway counts an answer that is too high to believe as its own bound, and does not leave it out.

**What stays.** The tester of the backups saw an empty gateway with a clock 300 s fast name a slot that the others refused. That had [another cause](fast-clock-names-a-slot-that-others-refuse.md).
A gateway that first starts after the genesis time may refuse the slot named by one that started before it, until three have signed that off.

**Cost.** While disks are lacking or most gateways are out of reach, a mistyped slot is refused from 36 past the settled log, if that is more than 17 past the clock. A liar can raise the named slot as far.

**Tests.** `the_slot_that_was_named_stays_named_once_an_empty_peer_has_signed_it_off`, `a_peers_stand_in_that_is_too_high_to_believe_lowers_no_horizon` and `no_slot_is_forgettable_while_enough_gateways_have_a_record`.
The first two were seen to fail without the fix. The simulator's tests of sign-offs and backups pass.

The tester's case gained no lead in 60 restarts on a loaded machine, and so passed without its trigger. With `LEAD=4` it had one, and saved after 4 s.
`testing/cases/sign-offs/sign-off-refuses-the-slot-that-the-status-names` gains its lead before the genesis time instead, and checks that it has one. Five gateways refuse there without the fix. With it none does, and saving resumes after 4 s.
These are right too, each in one run: `sign-off-refused-when-only-the-ledgers-clock-is-off`, `sign-off-after-disks-lost-before-the-start-time-stops-saving`, and the three cases of slashings after a sign-off in the bound's journal file. I ran no controls.
