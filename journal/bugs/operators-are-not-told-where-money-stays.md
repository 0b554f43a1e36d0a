# Operators are misled about where money is

**Found by** the tester "user", a model.

**How it showed.** `join`, run again, called a funded gateway unfunded, and said to start one that ran. Leaving by the manual left a tenth of a stake on the node's key, and the doctor then said to join.
A chain with no attesters took deposits that could not leave, and nothing said so.

**Cause.** The words were fixed, whatever the ledger had.

**Fix.** `join` reads the balance and the folder's lock. The doctor knows a key that has left, and prints the transfer of its balance, which is also the manual's last step.
The ledger does not sweep that balance, since the owner's key does not control it. `genesis`, `cluster new` and `enqueue` say when there are no attesters.

**Tests.** `a_gateway_that_has_left_is_shown_its_money_and_not_told_to_start_or_join`, and the second `join` in `a_join_that_fails_is_finished_by_the_next_and_the_gateway_saves`.
