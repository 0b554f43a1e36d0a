# Bug 25: one cut-off node made `lookup` call a settled payment pending, and `log` leave it out

**Found by** the independent test of the clients, which a model ran.

**How it showed.** With the two nodes through which `send` had got a payment settled, `lookup` said "pending", and `log --level settled` ended
with success without it.

**Cause.** Both stopped at the first node's unsigned word: its finding, and its length.

**Fix.** `lookup` asks all nodes at once, and takes the strongest promise. `log` reads through the new `Client::range`, which ends at the
greatest length that any node proves with a promise. TypeScript's `lookup` already asked each node.

**Cost.** Both commands call every node in their list. `log` waits up to 5 s for one that is silent.

**Tests.** `api::a_promise_at_any_node_outranks_the_word_of_the_first`, which I saw fail before the fix, and
`a_range_is_the_longest_log_and_has_nothing_of_a_branch_that_lost`, which I saw fail with the shortest length taken.

**Case.** `testing/cases/clients/lookup-says-pending-for-a-settled-payment` passes, with and without `--control`.
