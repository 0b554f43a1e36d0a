# Seats by losses

## The problem

Version 7 held every zone to three of ten seats and let the others fill the rest ([providers](providers.md)). With two large zones that forces four seats onto the small ones in *every* slot.
Losing those, an eighth to a quarter of the set, [left no slot that saves](bugs/uneven-zones-stop-the-chain.md). The earlier measurement counted slots with five seats, and so missed a loss that always has four.

A loss needs two things. It must never have five seats, or the running slot cannot be taken over. And a good share of the slots must give it three at most, or nothing saves afterwards.

## The options

A model of the draw in Python judged each on the same random sets of 64: 2 to 12 zones and up to 8 providers, with skewed sizes, and 256 slots each. The first four rows have 1,000 sets and the others 1,500.
The model is `testing/seats-model.py` in 58ade37a, where the letter names the variant. *Small* losses are the promised ones, of up to 30%. *Large* zones are bigger, and still leave a quorum.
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
| **L: M with ten attempts** | **46%** | **0** | **0** | **14%** | **0** |

- Slots with no caps cure the lasting stop, but raise the mean chance of a wait a hundredfold, from 0.015% to 1.7% of slots. They would not have passed the provider's case either.
- Keeping zones to their share rounded up looked harmless, and gave a lone large zone the fourth seat in every slot. That only moved the bug.
- Sparing one zone in turn (J) takes from the small losses what it gives to the large.
- A loss that includes the leader gains nothing from having three seats, since the slot ends with its leader. So that seat is free, and both kinds of loss gain.
- Rounding both margins exactly, by cancelling cycles, would prove the bounds for small losses. We did not build it: it gives a zone of 28 four or five seats in every slot, and four verifiers would need the search.

## What it costs

Four equal zones with no provider draw as before. The busiest gateway of any set witnesses 65% of the slots, against 64%.
After the loss of a zone of 30 beside another of 30, 21% of the slots save, against 25%, and none waits, against 46%. A provider of nearly half the set that crosses two large zones can leave as few as 4%, where version 7 left none.

Sets of 8 to 10 keep the old caps. With seven witnesses a third seat already blocks a takeover, the old rule left every loss a quarter of the slots, and nothing is promised for two zones there.

If all ten attempts fail, the old caps fill the seats. That took about one slot in 1,000 for zones of 28, 28, 4 and 4 with a provider across them.
