# A thief with a node's key

A thief can sign a lie, have the stake slashed, and collect up to half of it: a twentieth as the reporter, and 45% as the victim. Promise 3 forces a slashing and some profit, though neither amount. No rule was changed.
`a_thief_with_a_nodes_key_gains_nothing` is expected to fail.

Assume that the thief has whatever the node uses to sign, that the ledger sees only signed data and when it arrives, and that anybody can make an account.

## The stake must go

1. The operator signs two conflicting fragments. It then says that it was robbed, and its owner revokes the key.
2. A thief signs the same two fragments. The operator says the same, and its owner does the same.

The ledger gets the same input in both runs. Promise 3 demands a slashing in the first, so there is one in the second. A second signer or a signing device changes what must be stolen, and not this argument.

Revoking cannot make the key harmless at once, either. A signature has no date, so one that the thief makes after the revocation, for an earlier slot, looks like an earlier lie whose proof comes late.
If the ledger refused it, a liar would revoke its key as it lies. So the key must convict for as long as proofs may take.

## The thief must profit

1. The operator equivocates, and strangers hold the losing promises. Promise 3 demands that they are paid.
2. The thief equivocates. It made the accounts that hold the losing promises, and sent their transactions through the same gateways as the strangers did.

Again every honest node and the ledger see the same. So the thief gets exactly what the strangers would, for every run that one key can bring about, and it has put up no stake. Each coin that a rule denies to the thief it denies to real victims.

## The published amounts leave no slack

Promise 3 names no amount, but [the ledger's reference](../docs/reference/ledger.md#slashing) does. With those kept, each coin is forced:

| Part of the stake | The honest run that looks the same | So the thief |
| --- | --- | --- |
| All of it leaves the owner | The operator lied itself, and the first proof takes the whole stake | cannot be made to cost less |
| 5% | A stranger brought the proof first | gets it, since it has the proof before anyone |
| 36% in the first window | 3,600 strangers held signed promises of the losing fragment | gets it, with 3,600 free transactions |
| 9% in the late window | 900 more were away | gets it, with 900 more |
| 50% is burnt | | never gets more than half |

Returning an unclaimed pool to the owner does not help, since the thief leaves none. Nor does a limit for each account, since accounts are free.
So every change below lowers what real reporters or victims are promised, which is no fix. None was built.

`a_thief_collects_exactly_what_a_reporter_and_real_victims_are_owed` plays both runs through the first window. It shows today's rules, and the argument covers any others.

## What could be made smaller

| Change | The thief's most | Against it |
| --- | --- | --- |
| No reward for the reporter | 45% | The thief still profits, and nobody outside the set has a reason to bring a proof. |
| A lower cap on payments for promises that were only signed | The cap, unless it also makes a saved promise lose | One equivocation can have 80,000 real victims of that kind, who already share the pool. |
| Pay only claims that another gateway signs | 50%, but it must wait for the key's turn to lead, about two minutes | Victims whose gateway is the liar would get nothing. |
| Pay only after a delay in which the owner can object | None | Every liar would object. |
| Slash a fixed penalty plus the claims | 50% | The thief makes up claims until the pool is empty, and a real liar is deterred less. |
| Keys that the node erases period by period | 50% | It must wait for a slot in which it can lie, but every slot has arming votes. |

The tester `b-core`, a model, tried to refute both arguments. It found no way round them, and added the last two rows.
