# Four liars that are no witnesses can hide a slot

This cannot be mended while a bare quorum keeps the chain going without the ledger. That is the project's own promise and no need of the design, so the bug is open, with [a fix left to try](#left-to-try). No other rule was built.
`liars_that_are_no_witnesses_hide_no_slot` gives the shipped opening rule such seals, and is expected to fail.

## The two promises

- **Safe:** a saved fragment with no rival settles, if at most two witnesses of its slot lie. Other gateways may lie freely.
- **Live:** the chain goes on without operators while any 34 of 64 gateways are up and connected, provided that the others crashed before the slots that they were needed for began. [The promises](../docs/promises.md#what-holds-under-which-faults) say so.

Assume only that messages can be delayed without bound, that seven receipts make a fragment saved, and that a slot can run while the ledger is out of reach.

## No protocol keeps both

Split the set into A and B with 30 gateways each, and X with four. Take a slot s whose leader and witnesses are all in A. Everybody has the closing of the slot before, and B has the leader and witnesses of a later slot t.

1. B crashes before s. A and X are honest, and reach no ledger. They are 34, so they run s, and save a fragment F.
2. A crashes before s. B and X are honest. They are 34, so they skip s, run t, and settle another entry at F's index.
3. Nobody crashes. A reaches neither B nor the ledger for a while. X speaks to A as in run 1, and to B and the ledger as in run 2.

A cannot tell run 3 from run 1, so F is saved. B and the ledger cannot tell it from run 2, so another entry settles in F's place. F's leader and all its witnesses are honest. So one of the promises fails.

With any quorum Q in place of 34, the same runs need 2Q − 64 liars. So on these assumptions a larger quorum moves the bound, and only waiting for the slot's own witnesses removes it.

## What giving up "live" would buy

| Rule | Liars needed among those who do not witness | Price |
| --- | --- | --- |
| Skip a slot only once six of its witnesses have sealed | No number, if no disk is lost and nobody is benched | Any slot with five dead witnesses stops the chain until a sign-off. With 13 of 64 dead that is one slot in 40, so it comes within about 80 s, long before the dead leave the schedule. |
| Skip it on six of its witnesses, or else on 48 seals | 18 | The same stop once 17 are dead, at one slot in 12 |

These figures are for witnesses drawn at random.

Neither rule protects a promise from an adversary with four gateways. Three lying witnesses of a slot [can lose one](../testing/sim/tests/takeover/bounds.rs), and the schedule is public five minutes ahead.
With one liar in each of four zones, the shipped draw gave them three seats in 823 of 64,000 slots, or once in 2.6 minutes. That attack must cut off the leader and four holders, where this one must cut off 30 gateways.

So both rules would turn ordinary crashes into sign-offs, which can lose entries themselves, and four liars could still lose a promise, though only in some slots. The four are slashed once the slot's opening is shown, and their stakes [pay the victims](../docs/reference/ledger.md#charges).

## Left to try

The tester `b-core`, a model, tried to refute this. It found no way round the three runs, but a cheaper thing to give up. A slot with under 48 arming votes would save nothing until the ledger has its opening, and a skip on under 48 seals would consult the ledger.
One side of a split then needs 48 gateways and the other 34, which takes 18 liars. The chain would pause only while over 16 gateways and the ledger are out at once, and no crash would become a sign-off.
It needs a new kind of ledger entry and new rules for openings.
