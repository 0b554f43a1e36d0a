# A third false answer to a gateway on an empty disk

## The problem

Writing [the safety argument](../docs/internals/safety.md) out showed a step that did not follow. The fault model lets a slot's leader lie beside two others, but [the horizon](restarts.md) allowed for two false answers.

Of eight gateways, the leader L, two liars X and Y, and honest G, H1 and H2 arm a slot and save a fragment. A and B hear nothing. G loses its disk. A, B, L, X and Y tell it that they never wished for the slot, so its new record covers
that slot. Those six then seal it as unarmed, and the fragment is lost with no rival header. A test of the real gateway and the real walk reproduced this. By the old rank, even true answers from H1 and H2 were outvoted.
No campaign could have found it, since they allow only two liars and lost disks together.

Reading the same code showed a second way, which a test also reproduced. A gateway on an old folder answered itself before a peer exposed the folder, and still counted that answer afterwards. Two liars were then enough.

## Options

`99a83d1f` has all three behind a variable. Each applies only to a gateway with no record, and not after a sign-off of the running slot.

| Rule | Still loses | What it cost |
| --- | --- | --- |
| Wait for one more answer | Only after a sign-off | The pause below. Also one of the simulator's 164 tests, in which a gateway on an old disk never rejoined beside two paused ones. |
| Leave out the answer of the next slot's leader (`cc75c455`) | If the liar's slot follows a skipped one | Horizons rose by up to three slots in the tests, and `one_sign_off_of_the_slot_that_each_gateway_names_is_enough` failed. |
| **Use one more answer if there is one** (`2a046068`) | With no answer to spare, too | No test failed, and none of 300 new seeds of each mix, from 1,741,000,000. |

Two plans were aimed at the difference, with 40 seeds each. Both empty one gateway of eight, at moments spread over a slot.

| Two others are | Before | Wait | One more if there is one |
| --- | --- | --- | --- |
| dead | No run saves again | The same | The same |
| cut off for 40 s, but reach the ledger | Longest pause 4.3 to 4.8 s | 33 to 35 s, until the partition ends | 4.3 to 4.8 s |

The first row made waiting look free. The second shows its price: the cut-off gateways seal on the ledger only once a quorum has given up, and that quorum needs the emptied gateway.

Leaving out the leader looked exact, and passed a check of every set of answers. But that check asked only about the slot after the horizon, as the rule did. An independent reader, a model, saw the skipped slot.

The rule that shipped has a cost in a set of eight. Two liars that overstate, or one beside a dead gateway, can make an emptied gateway sit out up to 17 slots.

## A forgotten wish

A wish is synced, but not safe from the loss of the disk. A peer P can wish, be emptied, and take a horizon below that slot, while others still count its wish into a quorum. P then gives a false answer in good faith.

Answers used to name only a gateway's own wishes, though it may vote on the wishes of others. They now cover its votes too, which raises no horizon above a slot that a quorum wished for. Every opening has the vote of an honest
gateway among those that set P's horizon. That one either voted first, and told P so, or afterwards, and no longer counted P. This assumes that no message of P's earlier run arrives after its question.

The test shows only that answers cover votes. The whole run was argued, and not played.

## What was left

Both were known issues of 0.4.0. [The later fix](emptied-gateway-waits.md) takes the first option after all. We first took the first for a bound of any protocol, and the same reader refused that, rightly: the cut-off gateways could answer through the ledger.

- **With no answer to spare, a leader counts among the two liars.** Answers through the ledger would let a gateway always wait for one more.
- **Two forgotten wishes can still hide a receipt, and one can hide a seal**, beside two liars and a further lost disk. A wish would have to name the generations of its peers that its sender knows, so that a quorum never mixes a gateway's two runs.
