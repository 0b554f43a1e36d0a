# Disks that are lost before the genesis time stop saving until a minute after it

This bug is open. **Found by** an independent test of the last fixes, its find 2, which a model ran.

**How it shows.** Six of eight gateways restart on empty folders before the genesis time. The statuses name the schedule's last slot. After its sign-off, saving waits 56 s for the next epoch, and the chain then
runs about 150 slots ahead of the clock. 0.2.0 goes on at once.

**Cause.** For any start before the genesis time, [the bound on forgotten votes](bug-e9-sign-off-and-forgotten-votes.md) is the schedule's end, since [a chain can run far ahead then](bug-48-restarts-before-the-start-time.md).

**Why that fix stays.** Without it, an honest gateway can be slashed. No other fix has been tried.

**Test.** `cases/sign-off-after-disks-lost-before-the-start-time-stops-saving`, which is expected to fail.
