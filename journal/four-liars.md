# Four liars that are no witnesses could hide a slot

That cannot be mended while a bare quorum keeps the chain going without the ledger. Version 6 of the rules gives that up, for [wide quorums](#wide-quorums), and it now takes 13 liars of 64.

## The two promises

- **Safe:** a saved fragment with no rival settles, if at most two witnesses of its slot lie. Other gateways may lie freely.
- **Live:** the chain goes on without operators while any 34 of 64 gateways are up and connected, provided that the others crashed before the slots that they were needed for began. Versions 1 to 5 of the rules keep this one.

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

## Wide quorums

The tester `b-core`, a model, tried to refute this. It found no way round the three runs, but a cheaper thing to give up: a side with few gateways must reach the ledger. [That rule](../docs/internals/safety.md#wide-quorums) was built.
The three runs still apply, with a wide quorum V on the side that has no ledger. So V + Q − N liars are the most that any such rule can demand, and the model check finds exactly that number.

| Choice | Why |
| --- | --- |
| Two thirds, and not the 48 of 64 that was proposed | With a zone down, 48 is every gateway that is left. Each takeover would wait for the slowest, and one restart would need the ledger. It would take 18 liars, but 13 already have three seats in about a third of all slots. |
| The ledger takes votes, and not the opening | A clean handoff has its votes 0.4 s before its closing, so the old leader saves on meanwhile. An entry is ten bytes, and openings keep their format. |
| The list is on the board | That takes one commit. A block would take 12 s. |
| It lists witnesses, and not only slots | Four liars could also pass three signers off as benched. |
| Slots are listed in rising order | So one entry both lets a slot run and fixes all that it must respect, and an old copy of the list is safe. |
| Witnesses enforce it | A lying leader would leave it out. It is no rule of validity, since readers of old slots have no list. |

A leader that has its slot listed and vanishes gains nothing. A quorum has armed that slot, so a takeover needed its witnesses anyway.

## What it costs

On one busy machine, 64 gateways saved on with a zone and the whole ledger down, and with 25 gateways down and the ledger up. No wait was over 0.5 s. With both out they stopped, and resumed 3 s after the replicas were started.
That is the case `saving-goes-on-without-two-thirds-or-without-the-ledger`.

In `simulate`, with 64 gateways in four cities, the extra votes did not show in a takeover. A dead leader cost 96 to 126 ms on three seeds, against 113 to 125 before. The two seeds in which a lost zone forced one gave 120 and 164 ms, against 120 and 183.

While fewer than two thirds are up, these follow from the rule, and have not been measured:

- A leader that cannot reach the ledger loses its turn, and such a witness signs nothing. A slow ledger slows each takeover, which may then use up several slots.
- The loss of one zone of three can be enough for that.
- A listed slot that turned out [void](../docs/internals/safety.md#long-stalls) still needs its witnesses. If all ten were up to say so, and five of them die later in the same stall, the chain waits where it used to go on.
