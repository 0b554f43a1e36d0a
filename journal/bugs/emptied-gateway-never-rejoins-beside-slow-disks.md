# An emptied gateway never rejoins beside slow disks

**Found by** the tester `weather`, a model, with `emptied-gateway-never-rejoins-beside-slow-disks`.

**How it showed.** Three of eight gateways had syncs of 300 ms. Another started on an empty folder, and was still starting after a minute.

**Cause.** It announces its generation every 250 ms until a quorum has that on disk. Each repeat made a peer write its notes again, and a peer confirmed only when no write was pending. On those disks one always was.

**Fix.** A peer writes each number once in a run. And a write counts as done though later ones are pending, since other notes could starve it as well. A gateway's halt for a sign-off waited in the same way.

**Cost.** None.

**Test.** `a_generation_is_written_once_however_often_it_is_repeated`, which failed before, and `contents_count_as_written_though_later_ones_keep_the_disk_busy`.
