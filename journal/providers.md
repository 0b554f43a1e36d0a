# Providers, and the seats of small zones

## The problem

A takeover needs the seals of six of a slot's ten witnesses, so the chain waits when five die at once. For random deaths no draw changes the odds. But gateways that die together mostly share a host or a site, and the draw
can know that. Version 6 knew only zones, and capped each at three seats. That left two holes:

- A provider with machines in every zone. One with 19 of 64 gateways had five seats or more in 13% of slots.
- Two small zones. Among seven equal zones, some pair had five seats in 55% of slots, although each zone's share is 1.4.

The aim was that 30% of the set, at one provider or in two zones, never hold five seats.

## The rule

`crates/rules/src/seats.rs` divides the set twice, by zone and by provider, and caps both with the function that version 4 had for zones. A zone is also held to its share, rounded up. Two shares that add up to three
seats round up to four at most. Three cannot be had: with seven equal zones and ten seats, three zones have two each.

Seats are filled in drawn order. If both caps cannot be kept, a provider gets one more seat, and then any number. That last pass is version 4's, which always fills the seats. With four equal zones and one provider or none, the draw is that of version 6.

## Results

`cargo test -p tidewater-rules measure_the -- --ignored --nocapture` gives these for sets of 64. A slot counts if *any* provider or pair of zones with up to 30% has that many seats in it, so the chance for one given loss is lower.
Four seats cost a slot its turn, and five can make the chain wait. The random rows each have 1,000 sets in up to 12 uneven zones, with up to eight providers.

| Set | Slots | A provider has 4 or more | A provider has 5 or more | Two zones have 5 or more |
| --- | --: | --: | --: | --: |
| Four zones, one provider of 19 across them | 100,000 | 33,513 → 0 | 12,956 → 0 | |
| Four zones, providers of 19, 19, 13 and 13 | 100,000 | 79,323 → 23 | 31,057 → 0 | |
| Seven zones, no provider | 100,000 | | | 54,890 → 0 |
| Seven zones, two to a provider | 100,000 | 66,831 → 0 | 7,867 → 0 | 54,890 → 0 |
| Zones of 1, 3, 5 to 15, five providers | 100,000 | 51,507 → 0 | 12,410 → 0 | 5,647 → 0 |
| Random, one provider in each zone | 128,000 | 9,159 → 1,791 | 987 → 0 | 16,283 → 7 |
| Random, two in each | 128,000 | 21,015 → 2,453 | 4,507 → 58 | 16,283 → 11 |
| Random, any in each | 128,000 | 31,492 → 251 | 7,976 → 8 | 16,283 → 13 |

So the aim is met in the five fixed sets, and missed in 97 of the random sets' 384,000 slots. `doctor` finds such a provider by a draw of 512 slots. It does not try pairs of zones.

`tidewater-lab simulate` gave these longest gaps, in milliseconds, with `genesis.version` set to each. No run had a violation.

| Scenario and seeds | Version 6 | Version 7 |
| --- | --- | --- |
| `provider-lost`, 1 to 6 | 29, 30, 417, 307, **3,741**, 42 | 130, 31, 27, 123, 35, 98 |
| `two-sites-lost`, 1 to 9 and 12 | 33, 38, 25, 144, 25, 26, 326, 27, 116, **5,935** | 60, 708, 445, 28, 450, 594, 31, 30, 27, 28 |

Seed 12 was picked because it was known to wait. The version is part of the chain's id, so one seed has unrelated draws under the two. The waits are gone, but pauses of 400 to 700 ms are not, and this sample has more of them.
In the two that we looked at, the leader was alive in a slot that could no longer save, and the takeover took that long. Two zones can still have four seats, so the cure lies in noticing sooner.

## What else was tried

The first three rows come from a throwaway model of the draw in Python, on 450 random sets with 100 slots each.

| Option | Result |
| --- | --- |
| Cap providers alone | No provider had five seats, but pairs of zones had them as often as before, in 16% of slots. The rounding of zones' shares is a gain by itself. |
| Round zones' shares in a pass of its own | It met the aim nearly always, but seated the one gateway of a tiny zone in 96% of slots. Rounding inside `limit` keeps its bound on a gateway's share. |
| Keep providers' caps, and let zones give way | Single zones then had four seats in 329 of 15,000 slots, where they had had none |
| Look through the whole order for a gateway that fits both caps (5f43960e) | 77 misses instead of 97. But in the worst set one gateway witnessed 98% of slots, and a liar can choose its labels to be that one. A pass now gives up halfway, and the busiest gateway of any set has 64%, against 46% under version 6. |
| A matching that always finds the best seats | Not built. Seats within every zone's and provider's rounded share always exist, leader aside. But each verifier would need the search, and it would favour the gateways that fit, as in the row above. |

## Why the provider is part of the zone's field

A gateway writes `oslo@acme`. A field of its own would change the layout of epochs and of the registry, and a program that lacks version 7 must still verify an epoch to learn that it has to upgrade. The settings of an epoch's terms are what operators vote on, so they could not hold it either.

## Changing a provider

A change moves seats, and could move them to the dead. With 10 of 32 gateways down and 14 live ones naming one provider, only 21% of slots could run. So the ledger tries each change on a draw first, in `crates/inbox/src/providers.rs`.
Our first trial counted every gateway that had not yet missed a turn as live, and let that very case through. It now counts only those that have signed since the order.

The ledger cannot check a label. A gateway that names a false one gets more seats than its neighbours, and weakens the cap.

## Two spellings

The command first respelt a provider as the last block's gateways had it. A founder's `Acme` was unknown to it before the first block, and so was a name given in the same block, so `acme` became a second provider with seats of its own.
The cluster test showed that in its first run. The ledger now does the respelling as it applies the order. A gateway that *registers* is still respelt only by its command.
