# An unreadable pack was noted as empty

**Found by** reading `counted.rs`.

**Cause.** When pruning comes to a pack, the note that spares a start from counting lists that pack's files again. A pack that could not be opened, or had an unreadable sector, gave fewer files or none, and the note took that for the truth.
A later start would then not have missed them, and the replica would have been ready with a hole.

**Fix.** The list is `None` unless the whole pack was read, and the note is then given up. My first fix only refused an empty list, which misses the bad sector.

**Test.** `the_note_is_given_up_if_a_pack_cannot_be_read_as_pruning_comes_to_it` fails without it.
