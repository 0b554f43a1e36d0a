# Seats by losses

## The problem

Version 7 held every zone to three of ten seats and let the others fill the rest ([providers](providers.md)). With two large zones that forces four seats onto the small ones in *every* slot.
Losing those, an eighth to a quarter of the set, [left no slot that saves](bugs/uneven-zones-stop-the-chain.md). The earlier measurement counted slots with five seats, and so missed a loss that always has four.

A loss needs two things. It must never have five seats, or the running slot cannot be taken over. And a good share of the slots must give it three at most, or nothing saves afterwards.

## The options

A model of the draw in Python judged each on the same random sets of 64: 2 to 12 zones and up to 8 providers, with skewed sizes, and 256 slots each. The first four rows and the last two have 1,000 sets, and the others 1,500.
The model is `testing/seats-model.py` in 9ce91e21, where the letter names the variant. *Small* losses are the promised ones, of up to 30%. *Large* zones are bigger, and still leave a quorum.
*Saves* is the least share of slots that save after the worst loss of any set, and *waits* the greatest share that cannot be taken over.

| Option | Small: saves | Sets under 2% | Small: waits | Large zone: saves | Large zone: waits |
| --- | --: | --: | --: | --: | --: |
| Version 7 | 0% | 46 | 4% | 19% | 47% |
| A quarter of the slots with no caps, as the tester proposed | 8% | 0 | 7% | 20% | 51% |
| A: cap every loss at 3, then 4, and keep zones to their share rounded up | 39% | 0 | under 1% | 0% | 11% |
| D: the same, and look through the whole order before a fifth seat | 39% | 0 | under 1% | 0% | 5% |
| H: no rounding up | 32% | 0 | 3% | 2% | 5% |
| I: H, and up to ten attempts before a fifth seat | 32% | 0 | 0 | 2% | 0 |
| J: I, and the zone of the first one drawn keeps to 3 longest | 7% | 0 | 0 | 11% | 0 |
| M: H, and the fourth seat goes to a loss that has the leader | 46% | 0 | 1% | 14% | 5% |
| L: M with ten attempts | 46% | 0 | 0 | 14% | 0 |
| N: L, and no shares by size once a fourth seat is needed | 42% | 0 | 0 | 15% | 0 |
| P: N, and a provider above 30% gives way last | 54% | 0 | 0 | 17% | 0 |
| O: N, and such a provider gives way before any promised loss | 64% | 0 | 0 | 30% | 0 |
| **R: O, and a pair of zones gives way before a single one** (500 sets) | **64%** | **0** | **0** | **30%** | **0** |

- Slots with no caps cure the lasting stop, but raise the mean chance of a wait a hundredfold, from 0.015% to 1.7% of slots. They would not have passed the provider's case either.
- Keeping zones to their share rounded up looked harmless, and gave a lone large zone the fourth seat in every slot. That only moved the bug.
- Sparing one zone in turn (J) takes from the small losses what it gives to the large.
- A loss that includes the leader gains nothing from having three seats, since the slot ends with its leader. So that seat is free, and both kinds of loss gain.
- Rounding both margins exactly, by cancelling cycles, would prove the bounds for small losses. We did not build it: it gives a zone of 28 four or five seats in every slot, and four verifiers would need the search.

## What random sets hid

L landed first, and a model that was asked to break it did so within minutes, by searching instead of sampling.

- Zones of 29, 5, 14, 10 and 6, the last three at one provider. The seats by share gave the zone of 14 two in every slot, and the caps then forced two on the zone of 5. That pair always had four, which is the old bug. N removes the fixed shares.
- Zones of 30, 4, 15 and 15, the last two at one provider. L kept the provider to four, so the zone of 30 had four in 19 slots of 20, where version 7 gave it three. Nothing is promised for a provider of 47%, so it must give way first. That is O.

We then climbed towards the worst set ourselves, with `testing/climb.py` of the same commit, 12 times for each kind of loss. Under O the worst small loss left 54% of the slots, and the second layout above leaves 40%. The worst large zone left 7%, beside another of 30.
Those are searches, and no proof.

A third model then broke O. With zones of 8, 3, 3, 3 and 3, the pairs were kept to three seats until the last pass, in which the large zone nearly always took a fourth. Only 17% of the slots saved without it, against 60% under version 7.
R lets pairs yield first, since they can take turns: 48% of the slots then save without the large zone, and 44% without the worst pair. For 30, 4, 15 and 15 it moves the worst pair from 40% to 28%, and the large zone from 23% to 49%.
The unit test had asked 33% and 15% of that layout, and now asks 25% and 40%, which is a weaker limit for the pair. A fourth model searched R for a minute. Its worst set, two zones of 30 that three providers cross, leaves 5% of the slots without one of them, where version 7 leaves about 25%. That is open. Under O that set fell back to the old caps in 12 slots of 1,000.

## What it costs

Four equal zones with no provider draw as before. The busiest gateway of the random sets witnesses 59% of the slots, against 63%, and of the climbed ones 72%.
After the loss of a zone of 30 beside another of 30, 21% of the slots save, against 25%, and none waits, against 46%. A provider above 30% can still have five seats, in 0.4% of the random sets' slots against 0.6%, and `doctor` names it.

Sets of 8 to 10 keep the old caps. With seven witnesses a third seat already blocks a takeover, the old rule left every loss a quarter of the slots, and nothing is promised for two zones there.

If every attempt fails, the old caps fill the seats. In the climbed sets that gave a promised loss five seats in up to 4 slots of 1,000.
