# E18: two gateways can adopt each other's journal of format 1

**Found by** the work on [whose folder it is](../own-disk.md#whose-folder), which a model did.

**How it shows.** Operators swap two folders of release 0.1.0 before the upgrade. If both gateways had the same duties in the last slots, each adopts the other's.

**Cause.** Such a journal has no signature of its owner, so a start compares its receipts with the key's duties. It compared only those above the last checkpoint, which is a slot or two.
We first wrote here that no fix was possible, since two gateways can write the same bytes. A second model saw that this holds only for those last slots: the journal has the receipts of all that it retains.

**Fix.** The start searches the newest 1 GiB for receipts, and refuses the journal if it has one for a slot that the key did not witness. No gateway witnesses its own slot, so a round of leaders tells any two apart.

**Left.** A chain that has run for so few slots that the journal has no such receipt, or whose stored schedule reaches no such slot. The swap then does harm only where the two records differ, and a gateway also
[gives up a record](e8-backups-count-as-liars.md) that lacks a vote which a peer's certificate shows.

**Cost.** The first start after 0.1.0 reads up to 1 GiB more.

**Test.** `an_ownerless_journal_with_the_same_receipts_is_refused` starts a real gateway on the folder of another, both from the archive `genesis-2`. It was expected to fail before, and is otherwise unchanged.
