# A passing read error in every Raft journal stopped the ledger for good

**Found by** a reading of [an earlier fix](replica-never-starts-with-an-unreadable-raft-journal.md), which a model did. It was shown in a test with three replicas in one process.

**How it showed.** All replicas started while their storage gave errors, as one shared array can. Each said that every journal was lost, and went on saying so after the errors and after a restart.

**Cause.** A journal that could not be read was renamed to `raft.unreadable`, and nothing ever read that file.

**Fix.** A start reads it if `raft` is missing. And a replica that met a read error reads that file again each time before it weighs the others' answers. Whatever it finds is at worst an old disk, which rejoining bears.

**Cost.** One read a second while such a replica is refused.

**Test.** `a_read_error_in_every_journal_stops_the_ledger_only_while_it_lasts`, with and without a restart. It was seen to fail without the fix.
