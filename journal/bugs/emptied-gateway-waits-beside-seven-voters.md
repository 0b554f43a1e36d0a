# An emptied gateway waits for minutes beside seven voters

**Found by** the tester `b-core`, a model, on `f3a07319`. No release had it.

**How it showed.** Two disks were replaced in turn. All gateways were then killed, and a third came back empty. It stayed out for 341 s.

**Cause.** The first two kept [their peers' answers](../emptied-gateway-waits.md#forgotten-wishes) only in memory, so the restart made them unsure.

**Fix.** They keep them in `notes`, until the record is lost. That costs a write of that file for each peer after a new disk.

**Test.** `a_peers_answer_outlasts_a_restart_but_not_the_record`, and the case `emptied-gateway-waits-minutes-beside-seven-voters`.
