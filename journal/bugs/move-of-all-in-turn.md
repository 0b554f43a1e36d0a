# A move of all gateways stops the chain if one was stopped earlier

**Found by** an independent test of [the fix for empty disks](empty-disks-bear-backups-out.md), which a model ran. That fix caused it.

**How it showed.** Eight gateways were moved, and one of them had been stopped 6 s before the others. None voted again.

**Cause.** The log had passed the first one's copy, so it said that it had no votes. The others took that for an empty disk, and none was believed.

**Fix.** A copy that the log has only passed counts as one with votes, like any other copy. It still gives no horizon. That alone let [older backups bear newer ones out](older-backups-bear-newer-ones-out.md).

**Tests.** `sim::a_whole_set_can_be_moved_though_one_was_stopped_some_slots_earlier`, and the case `move-of-all-in-turn-stops-the-chain`. Each was seen to fail without the fix.
