# Disks that are lost before the genesis time stop saving until a minute after it

**Found by** an independent test of the last fixes, which a model ran.

**How it showed.** Six of eight gateways restarted on empty folders before the genesis time. The statuses named the schedule's last slot. After its sign-off, saving waited 56 s for the next epoch. 0.2.0 goes on at once.

**Cause.** [A chain can run far ahead then](48-restarts-before-the-start-time.md), so only the schedule's end [bounded the forgotten votes](e9-sign-off-and-forgotten-votes.md), and no slot lay beyond it.

**Fix.** Before the genesis time no gateway wishes for the schedule's last 18 slots, or for an eighth of a shorter lookahead. The bound lies below those, and the chain goes on in them at once.
A lower bound would be a guess, since the ledger may have been down all the while.

**Cost.** The chain still runs about five minutes ahead of the clock afterwards, with one leader until that fails or the time catches up.

**Tests.** `before_the_genesis_time_only_the_schedule_bounds_forgotten_votes` also demands slots to go on in, and was seen to fail without them. `testing/cases/sign-offs/sign-off-after-disks-lost-before-the-start-time-stops-saving` saves within a second of the sign-off,
and in `testing/cases/sign-offs/honest-gateways-slashed-after-a-sign-off-ahead-of-the-clock` nobody is slashed.

## A wait of five minutes came back

A later fix had the chain wait for the clock after a sign-off, unless that came before the genesis time. The case was given a short schedule, which hid this. With `FULL_SCHEDULE=1` it waited 287 s.
The chain now [goes on right after any sign-off](../sign-off-of-the-whole-schedule.md), which `saving_resumes_right_after_a_sign_off_of_the_whole_schedule` checks.
