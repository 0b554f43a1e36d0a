# A node whose log ended in lost history never skipped ahead

**Found by** a model, as what [an earlier fix](node-never-settles-past-a-lost-block.md) had left.

**Cause.** Before a skip, a node reads the block after its last one, and the log after its own. It could not tell their loss from an archive's outage, so it waited for ever.

**Fix.** A replica ends its refusal with fixed words if every archive has answered, and none can give the file. The node then goes without that check, and warns. In an outage it waits as before.
Words were chosen over a new answer, since earlier clients still show them.

**Cost.** Such a node cannot notice that the end of its log differs from the lost part, and tells a second ledger only by its times, tips and epochs. An empty folder, the former remedy, noticed less.

**Test.** `a_node_whose_log_ends_in_the_lost_part_skips_ahead` was expected to fail before.
