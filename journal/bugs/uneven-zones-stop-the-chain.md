# With uneven zones, losing a quarter of the set stopped the chain for good

**Found by** a model that tested the core of 0.6.0 (N1.8).

## How it showed

Of 64 gateways in zones of 24, 24, 8 and 8, the two small zones died. They had four seats in 128 of 128 slots, so no slot had seven witnesses. Nothing settled, so the dead were never dropped, and `doctor` had given no warning.
A provider with a quarter of the set had five seats or more in over half of the slots.

## Cause

The draw held each large zone to three seats before anything else, which pushed the rest onto the small zones and their provider. `doctor` judged only single zones.

## The fix

From version 8 the draw caps each loss that the chain should bear, pairs of zones too, and gives a fourth seat to the leader's side first. [Seats by losses](../seats-by-losses.md) has the options and the cost.
`doctor` also tries pairs of zones, so a chain on version 7 learns that it is at risk.

**Tests.** `rules::any_set_bears_each_loss_and_keeps_slots_that_save` draws 400 lopsided sets, and asserts that version 7 fails on them. `a_set_knows_which_losses_it_cannot_bear` has the pair.
The cases are `chain-stops-for-good-when-two-small-zones-are-lost` and `chain-stops-for-good-when-a-provider-with-a-quarter-is-lost`.
A second model broke the first fix with `chain-stops-when-two-zones-have-four-seats-in-every-slot` and `losing-one-zone-of-four-stops-saving-under-the-new-draw`,
and a third the second with `chain-pauses-long-after-losing-its-largest-zone-on-version-8`.
