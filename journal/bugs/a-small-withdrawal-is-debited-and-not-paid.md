# A small withdrawal was debited and not paid

**Found by** the tester "user" of 0.6.0's bug round, a model. It was known issue K74.

**How it showed.** The exchange debited 7 units for a key with no account, and the ledger said that the receiver would have under 100,000.

**Cause.** The least balance bounds the number of accounts. An engine cannot know which keys have one.

**Fix.** From version 8 the ledger pays it, while the last block had under 16,384 accounts below the least balance. Their owners can pass the whole sum on, which makes room.

| Also considered | Why not |
| --- | --- |
| Engines refuse sums under the least balance | It is the only complete fix. But the case `burst-of-withdrawals-takes-the-exchanges-gateway-out-of-service` needs the exchange to admit withdrawals of 1. The manual tells engines that they may. |
| No cap | One unit would buy 160 bytes of every snapshot, for good. |
| Closing the oldest small account, and making its withdrawal payable again | A payment that a block has proved would be undone. |

**Still open.** Filling the cap costs 16,384 units and 64 blocks. Small sums to new keys then wait as before.

**Test.** `withdrawals::version_8::a_small_sum_reaches_a_new_key_…`, which also asserts the wait.
