# A node that withheld a final entry could have a kept promise called lost

**Found by** reading, in an independent test of the clients' fixes, which a model ran. It was not shown on real processes.

**How it would show.** A fragment loses, and its first transaction is ordered again at the same index, in a final log that is shorter than the fragment's end.
A lying node answers null for that index, and shows the true checkpoint. The Rust client's `lookup` then drops the promise, though it was kept.

**Cause.** The checkpoint proves that the fragment has lost, not that the index has another entry. TypeScript's client already told the two apart.

**Fix.** A checkpoint alone decides only an index at or past its end.

**Cost.** None.

**Test.** `a_shorter_final_log_says_nothing_of_the_indexes_that_it_has`.
