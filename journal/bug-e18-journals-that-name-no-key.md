# E18: two gateways can adopt each other's journal of format 1

**Found by** the work on [whose folder it is](own-disk.md#whose-folder), which a model did.

**How it shows.** Operators swap two folders of release 0.1.0 before the upgrade. If both gateways had the same duties in the last slots, each adopts the other's.

**No fix is possible from the journal.** It has the log, the slots that were armed and sealed, and the fragments that were witnessed, and no signature of its owner. Two such gateways can write the same bytes,
so no rule accepts one's own and refuses the other's. To distrust every such journal would stop each chain at its upgrade.

**What narrows it.** The swap does harm only where the two records differ. A gateway also [gives up a record](bug-e8-backups-count-as-liars.md) that lacks a vote which a peer's certificate shows, so it takes a receipt that nobody in reach has seen.
It can happen only once, at the first start after 0.1.0. A released program cannot be changed to refuse an upgraded folder.

**Test.** `an_ownerless_journal_with_the_same_receipts_is_refused` starts a real gateway on the folder of another, both from the archive `genesis-2`. It serves from it, so the test is expected to fail.
