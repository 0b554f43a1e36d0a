# Who pays when nobody can be convicted, and who cannot be shut out

Three promises found no stake. All was weighed by argument, and only the chosen rules were built. None changes an item of the ledger's state, so they hold on chains of every version, and
clients of 0.3.0 derive the right fate.

## A final promise

The proof of a sign-off took only receipts, so the stronger promise was refused where the weaker was paid. It now takes a checkpoint's signers too. No stored proof has a checkpoint, so no new kind was needed.

That brought a trap: the slot's leader can be among those signers. A signed promise goes to whatever lists its leader, so clients would have called it claimable, and the charge would have paid it nothing and
lost a place. A charge therefore never lists the leader. That needs the schedule, so it has a command of its own.

## A hidden slot

Gateways on old disks can make an armed slot pass for empty. Only its opening shows which of them lied. Reading the code showed two more holes. A conviction paid nothing unless the convicted had signed the promise too. And a
clean handoff can go round a slot as well, for which nobody looked for a proof.

| Who pays | Against it |
| --- | --- |
| the quorum that sealed | witnesses that forge a certificate for a slot that never ran rob it |
| the signers, for any lost saved promise | a leader that equivocates and empties its own pool robs its honest witnesses |
| the signers, only for a slot that passed for unarmed (chosen) | they pay if all of them have lost the opening |

| How the cost moves | Against it |
| --- | --- |
| claims move to the liar's slashing | what was paid stays with the signers, and old clients would not count the liar as liable |
| the slashings refund the signers (chosen) | on a chain with one window, a slashing that has closed refunds nothing |

The gateway used to hand its claim to the signers' APIs, so that they would show the opening. A user who wanted to harm them would just not do that. Now the ledger keeps the proof, and a witness that sees the charge builds
the convictions from it. So the proof must show the harm: a first draft left that out, and anyone could then have stored a proof from which no conviction follows. The calls to the APIs are gone.

At first only a slashing whose own proof was about the slot refunded, and the ledger keeps one proof for each gateway. A review found the way round that: the hiders report themselves for another slot
first, and the honest signers stay charged though they show the opening. So the ledger now takes a further proof against a slashed gateway if it is about a hidden slot. Letting every slashed sealer refund
would need no proof, but witnesses that forge a certificate could then empty a pool that has other victims. Signers still pay what the hiders' pools no longer hold.

## A flood of signed promises

[No amount can be promised](bugs/e16-a-liar-dilutes-signed-claims.md), but nobody need be shut out. A gateway signs its claims, and has 16,384 places and an equal share.

- We first thought that a gateway's credit bounds what a liar can send through it. It bounds only one moment: the liar can repeat that in each of its slots for a day. So the gateway counts, and passes
  on no more of one leader's signed promises than it has places for.
- The liar knows its victims' promises, and could bring them first, into a group that it has flooded. So a claim can be in several groups, and gets the best amount.

The cost is up to a million more records for one stake with 64 gateways, if a liar fills every gateway's places.
