# The ledger stayed without a leader after slow disks had recovered

**Found by** an independent test of the fixes to the ledger's slow disks, which a model ran. [The longer wait in elections](no-leader-on-slow-disks.md) caused it.

**How it showed.** Five replicas' syncs took 7 s, and two leaders were killed in turn. Once the disks were sound, orders waited 33 s more. The program before took 0.24 s.

**Cause.** A replica waits for eight of its own syncs before it stands. It wrote nothing meanwhile, so it did not learn that its disk had recovered.

**Fix.** While only that holds it back, it syncs one block of the file `tmp/probe`, with a second between tries, and counts the time as that of a write. A probe in the journal itself would make a vote wait for one more sync.
The wait that doubles with each failed term is as before.

**The first version slowed elections.** An independent test of this fix, which a model ran, used disks that serve one sync at a time. Votes queued behind the probes, and with syncs of 3 s a change of leader took 35 s in place of 20.
So a replica probes only while it hears no leader and its journal has been idle for two syncs, and not in the last sync of its wait. The test is `no_probe_gets_in_the_way_of_an_election`, and the case `disk-probes-slow-the-ledgers-elections`.

**Cost.** The wait can still outlast the fault by two of the slow syncs. If only some of its syncs are slow, a quick probe ends the wait early.

**Tests.** `the_wait_for_a_slow_disk_ends_once_a_probe_finds_it_sound` does not build without the fix. Only `testing/cases/ledger/ledger-stays-leaderless-after-slow-disks-recover` shows that a replica probes: orders were taken after 5.7 s, and after 33.6 s without the fix.
The other cases of elections on slow disks came out the same before and after, in one run each.

**Later.** A run of all cases found `disk-probes-slow-the-ledgers-elections` over its limit, at 16.6 s against 16, and `ledger-stays-leaderless-after-slow-disks-recover` could not set itself up. An election took five syncs at best, and often several terms.
[A new design](../ledger-elections.md) has neither the wait nor the probe, so their unit tests went with them. Both cases stay.
