# Reads answered null where the node could not tell

**Found by** models that read the code.

| Call | Answered null when | Now |
| --- | --- | --- |
| `tw_messages` | the ledger sealed the asked block and another between two of the node's calls | It searches from the latest block, and judges the height of the one that it finds. |
| `tw_read`, `tw_promise` | the log had the entry, but neither the node's disk nor the ledger gave it | `ledger_unavailable` |

**Cost.** None.

**Tests.** `a_message_is_found_though_…` and `an_entry_that_neither_…` in `crates/api/tests/api/feed.rs`.
