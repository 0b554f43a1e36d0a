# Dropping a replaced key leaves no slot that can run

**Found by** the tester `ops`, a model, with the case `dropping-a-replaced-key-leaves-no-slot-that-can-run`. 0.4.0 does not have it.

**How it showed.** Zones had 7, 4, 3 and 3 gateways, both small ones were down, and the chain ran. An owner replaced a key before its new node ran, and the chain stopped for good.

**Cause.** Our fix for keys that never retire dropped the old key whenever the rest were a quorum. Leavers must also pass a trial draw, and that step skipped it. In zones of 6, 4, 3 and 3, the first two never have seven witnesses.

**Fix.** Those that have signed since the order must be able to run a third of a trial's slots, or as many as before, and never none. That also holds for a swap with a key whose node does not answer.

The test still failed with that, when the small zones died just before the order. The old key then went as any leaver does, since the leavers' trial counted the dead until they had missed a turn. From version 6, that trial too counts only those that have signed since the order.

The tester `ledger`, a model, then stopped the old key's node first (`replacing-a-stopped-nodes-key-leaves-no-slot-that-can-run`). A dead member was dropped with no trial at all, though it counts towards its zone's seats.
From version 6 it stays if its going would halve the slots that run, to under a sixth.

**Cost.** In such a set the old key stays until its successor's node runs.

**Test.** `a_replaced_key_waits_for_its_successor_if_the_rest_could_run_no_slot` and `a_stopped_leaver_keeps_its_seat_…`.
