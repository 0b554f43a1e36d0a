# An upload that began before the order is not waited for

**Found by** the tester `mandates`, a model, in a test of [version 6's sign-off](../sign-off-evidence-first.md). Older versions had it too.

**How it showed.** A witness that was cut off from its peers began to upload its tail for an ordinary takeover, at 64 or 128 kbit/s. Operators then signed off, and saved entries that were on their way were dropped.
The case is `sign-off-drops-a-saved-entry-that-a-witness-is-uploading`.

**Cause.** A node gave notice only once it had read an order, and it did not read the board until its transfers had ended.

**Fix.** Every upload begins with a notice, and a witness gives one from the first operator's order on. A node also goes on reading the board and giving notices during a transfer. That covers a long download, and a receipt
whose sync ends after the upload has begun.

**Cost.** A takeover through the board takes one more small request for each tail.

**Tests.** `a_witness_gives_notice_of_its_tail_before_a_quorum_has_ordered_anything` and `a_node_reads_the_board_and_gives_notice_while_an_upload_is_under_way`.
