# `tw_messages` denies a queued message

**Found by** the tester `strain`, a model, on 0.4.0.

**How it showed.** Asked with a height beyond the last block, a node that did not have the message in memory said null, and the others gave it.

**Cause.** The search began at the block of that height, and took "no such block" for "no such message". It did the same for a block in mid-search.

**Fix.** It begins at the last block if the height is beyond that. An earlier block that the ledger does not give is the error `ledger_unavailable`.

**Test.** `feed::a_node_that_starts_late_finds_a_message_…` failed before the fix. The case `tw-messages-denies-a-queued-message` came out right.
