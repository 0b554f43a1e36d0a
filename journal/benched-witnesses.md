# Witnesses that are known to be dead

## The problem

A takeover needs six of ten witnesses. With a zone down, a slot has seven or eight, so two or three more deaths among them stop the chain. That happens in 12.8% of the cases in which six of the other 48 gateways die,
by counting. Yet the dead zone's witnesses hold nothing of the slot. The takeover only lacks a proof of that.

## Options

Only the last was built. The others are argued.

| Who says that a witness is out | Waits with a zone down and six more dead | Verdict |
| --- | --: | --- |
| Nobody | 12.8% | |
| The ledger, by dropping absent gateways | 12.8% for minutes | It does so already, but the schedule is published five minutes ahead. |
| The leader, in each header | about 3% | Seals and votes stay as they are, and the list could grow within a slot. But a takeover can trust it only once the slot's opening is saved. The next slot is armed 450 ms early, so for 23% of the time it has to pass a slot with no such opening. Every client would change too. |
| **The arming votes, repeated in seals** | 0.013% | The argument is that for a slot which no quorum armed, made for each witness. Certificates and headers stay, so the TypeScript client, which verifies no seal, needs no change. |

Gateways that die at once are not helped by any of these.

## Does it cost a liar?

No. A witness signs only if 34 votes admit it, and passes for benched only if 34 seals did not. Those share four gateways, so it takes the leader and three others, as hiding a whole slot does. A benched liar that signs is
one of the two witnesses who may deny a receipt anyway. The model check runs the shipped opening and walk for sets of 8 to 30 and 64: every number of suspects, of gateways that admit them, and of unheard witnesses, with voters that
remember, have restarted or have lost their disks. None of its 328,902 takeovers with up to three liars drops a holder, and with four some do.

One thing is lost. With three witnesses dead, a takeover used to need six of the seven holders, which by accident bore five liars. It now needs three. An honest leader still waits 150 ms for the witnesses in reach.

## Traps

| Run | Rule |
| --- | --- |
| The last slot of older rules has no lists, so all its witnesses pass for benched. | Votes list the benched and not the admitted. No list benches nobody, and the walk ignores lists for such a slot. |
| A restart forgets the lists. | The same. The journal's format is unchanged, and a takeover after a restart of most gateways needs its six seals again. |
| One of an opening's 34 votes benches everyone. | An opening must admit enough to save. A 35th vote outvotes it, and a takeover waits up to 150 ms for votes that admit a witness in reach. |
| Honest votes of a bare quorum bench different witnesses, at every attempt. | After a slot that did not run, a gateway benches nobody. |
| A paused zone wakes on the leader's side of a partition. | Its witnesses sit the slot out. Without that check, `benched_witnesses_that_come_back_…` loses fragments with six copies in its first seed. |
| The floor is in the slot, and a quorum of old disks deny arming it. All ten would pass for benched. | More than three benched is a contradiction, and counts as none. |
| Half of the gateways have benched a witness, and so see no reason to post on the board. The other half are no quorum. | A gateway counts its own bench when it decides to try another slot, and never when it asks for help. |

## Who pays

The plan had no word on this. Three benched liars can sign, stay silent, and lose a promise with no false seal. Treating that as a hidden slot would charge all seven signers, so that liars could take from the four honest ones at no risk.
The proof therefore names the benched signers, and charges only those. It carries their ids because replicas apply a charge with no schedule at hand. If they had been admitted, the opening convicts four sealers, whose stakes refund them.

Such liars pay their victims but are not slashed. That would take a proof with every header from the opening up to the receipt.

## Results

In the simulator, 40 gateways lose a zone, and later the leader with four holders. Under version 4 the chain waits for their return. Under version 5 it goes on within 0.4 s.

That test first had its second fault at 6.5 s, and one seed of four waited. There the takeover from the zone's loss had skipped to slot 3 at once, when nobody had been silent for 2.4 s. Benching those who miss a roll call would cover such slots.
It was not tried: under heavy loss it would bench live witnesses, whose receipts shorten the tail.
