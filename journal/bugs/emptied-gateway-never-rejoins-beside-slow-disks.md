# An emptied gateway never rejoins beside slow disks

**Found by** the tester `weather`, a model, with `emptied-gateway-never-rejoins-beside-slow-disks`.

**How it showed.** Three of eight gateways had syncs of 300 ms. Another started on an empty folder, and was still starting after a minute.

**Cause.** It announces its generation every 250 ms until a quorum has that on disk. Each repeat made a peer write its notes again, and a peer confirmed only when no write was pending. On those disks one always was.

**Fix.** A peer writes each number once in a run.

**Cost.** None.

**Test.** `a_generation_is_written_once_however_often_it_is_repeated`.
