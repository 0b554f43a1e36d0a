# Whether a ledger of 0.4.0 replays to the same state

Release 0.5.0 stopped noting a replaced key's change of address as its stake's last order, and did so under every version of the rules. A reader of the code asked whether replicas of the two releases could then disagree.

We gave the state machine of 0.4.0 (6c4930b3) that of 7bf3e9f2 as a shadow, applied each command to both, and compared outcomes and snapshots. We then ran the 348 tests of that release's `inbox`, and one more in which a replaced key changes its address, and the stake later leaves and is withdrawn.
That was over 1.2 million commands, of which over 970,000 ended a block.

| Difference | Where | Meaning |
| --- | --- | --- |
| Snapshots | Only after that change of address | `last_order`, which `owner show` and one metric display. No block and no verdict differed afterwards. |
| Outcomes | Only in the test that orders a made-up version 6 with further settings | It goes round the check by which a leader of 0.4.0 refuses such an order, so no stored ledger has one. |

So the blocks are the same. `last_order` is in no state root, and the one rule that reads it concerns withdrawn stakes, whose last order is the withdrawal. We left the code alone.
