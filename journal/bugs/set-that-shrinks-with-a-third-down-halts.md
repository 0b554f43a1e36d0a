# A set that shrank with a third of it down stopped for good

**Found by** the simulator, in seed 1400001684 of the mix `denials`. A model traced it.

## How it showed

Five of 14 gateways were down, and one of them left. At the first slot of the set of 13 the chain stopped, and waited for "the ledger, or two thirds of the gateways"
although the ledger was up. Saved entries never settled. It takes no liar and no operator, since the ledger drops dead gateways by itself.

## Cause

Without a wide quorum, an opening may leave slots behind only once the ledger's list of armed slots reaches its own slot. But the ledger refused to list a slot whose
own set needs no list, which are the sets of 15, and of 13 or fewer. So no opening in such a set could pass the last slots of a set of 14, or of 16 and more.

## Fix

The ledger lists any slot of version 6 or later for which a quorum has voted. In a small set the entry admits nobody new, since a quorum is wide there. It only closes the list below it.

| Option | Verdict |
| --- | --- |
| List such slots from version 7 on | This was the plan. But a new version begins only when every member of the unsettled sets is ready, and here a third of them are dead. A halted chain could not adopt it. |
| Have the status name a slot to sign off | It needs a quorum of operators, and gives up safety for a fault of ours |
| List them under version 6 too | Chosen |

We first took the refusal for a rule that all replicas apply, so that old and new ones would disagree. It is not. `Request::check` runs only on the replica that proposes an entry, and
`Stall::take_votes`, which all replicas run, never had the condition. Gateways of 0.5.0 already ask for the listing ten times a second. So a halted chain goes on once the ledger's leader has the new program.

## Tests

`sim::a_bare_quorum_goes_on_when_its_set_shrinks_…` is the scene above. `sim::a_bare_quorum_passes_each_change_of_size_…` takes a bare quorum through
each step between 13, 14, 15 and 16 gateways, in both directions, with and without an adoption at the same time.
The case `halted-chain-goes-on-once-the-ledgers-leader-is-upgraded` halts a real chain of 0.5.0, upgrades two replicas, and has the third agree with them.
Of seven runs that halted, six went on. The seventh did not within 60 s, and is not traced: its logs were gone. The replica of 0.5.0 may have led again, which the case does not rule out, so it now prints the leader.

Writing the second test showed two documented waits that a bare quorum of a small set often meets. Five gateways that die within 2.4 s of a slot's arming can all be its witnesses.
And among nine of 14, only about one slot in five can run, so one draw had 17 in a row that could not, and paused for 20 s.
