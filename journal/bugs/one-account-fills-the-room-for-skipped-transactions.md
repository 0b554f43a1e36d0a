# One account fills the room for skipped Ethereum transactions

**Found by** a model, and listed as K50. [An earlier fix](../ethereum-pending-from-the-log.md) had left it.

**How it showed.** 2,048 large transactions behind a gap, which never pay, had another account's skipped payment dropped.

**Cause.** All shared one room, in the order of arrival.

**Fix.** A transaction whose turn has come is sent again and pays, so it may use all 256 MiB. One behind a gap or under the base fee is free, so those get 192 MiB, and 32 MiB for one account. This follows from the log, so all adapters keep the same.

**Left.** Six funded accounts can fill the part for blocked transactions. An account costs next to nothing, so any share by account can be filled. Pushing out the largest would drop what has a hash.

**Tests.** `one_account_cannot_fill_the_room_for_skipped_transactions`, which was expected to fail, and `junk_that_never_pays_leaves_room_for_a_transaction_in_its_turn`. `many_accounts_cannot_fill_…` is expected to fail.
