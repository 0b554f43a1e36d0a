# Members of small zones witnessed nearly every slot

**Found by** the independent test with a record of clients, and the independent test of the ledger. Models ran both.

## How it showed

Twelve gateways in zones of 4, 6, 1 and 1 lost the zone of four. A quorum was up, and none of the next 170 slots could run. In another chain, four
gateways registered in two new zones and never started. From their first slot on, nothing was saved. No sign-off helps, and nobody is dropped as absent while nothing settles.

## Cause

The draw took two witnesses from every zone, then three, whatever its size. So a gateway that was alone in its zone sat in every slot, and the large zones
split the rest in the same way each time. The ledger admitted newcomers by the quorum alone, and never looked at the draw.

## Fix

**New chains have genesis 4**, whose draw is in `crates/rules/src/seats.rs`. Each zone first gets its share of the seats by size, rounded down. The rest go in drawn order, up to a cap.
A zone whose loss leaves a quorum is capped at the seats that a slot can spare. The caps rise only if they would take some gateway over halfway from its even share to every slot.

**Every chain's ledger tries the next set** on a draw of about 128 slots with a fixed seed, in `crates/inbox/src/sets.rs`. It lets the set grow or shrink only while the live members alone could run a
third of them. On genesis 1 to 3 it also holds back a newcomer that would have a duty in over nine slots of ten. These rules belong to a new, appended `Seal`.

The table is from a model of both draws in Python, with 6,000 slots a row. "Runs" is the share of slots that can save without the worst zone whose loss leaves a quorum.
"Three" is the share in which three of the last four gateways from zones of one or two sit together.

| Zones | Even share | Genesis 3: shares | Runs | Three | Genesis 4: shares | Runs | Three |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 16, 16, 16, 16 | 16% | 15-17% | 73% | | 15-17% | 74% | |
| 22, 21, 21 | 16% | 14-17% | 41% | | 14-17% | 44% | |
| 4, 6, 1, 1 | 83% | 75-92% | 0% | | 74-88% | 67% | |
| 12, 1, 1, 1, 1 | 62% | 51-94% | 93% | 100% | 58-64% | 93% | 51% |
| 6, 5, 5, 2, 2 | 50% | 34-95% | 70% | 100% | 46-58% | 70% | 30% |
| 21, 21, 21, 1 | 16% | 13-98% | 66% | | 15-18% | 48% | |
| 21, 20, 20, 1, 1, 1 | 16% | 11-98% | 67% | 95% | 13-34% | 67% | 0% |
| 15, 15, 15, 15, 1, 1, 1, 1 | 16% | 12-51% | 76% | 4% | 13-17% | 76% | 0% |
| 21, 21, 20, 2 | 16% | 11-99% | 67% | | 13-51% | 67% | |
| 25, 25, 7, 7 | 16% | 10-31% | 60% | | 11-30% | 61% | |
| 40, 8, 8, 8 | 16% | 6-30% | 88% | | 15-17% | 87% | |
| 30, 30, 2, 2 | 16% | 9-99% | 50% | 100% | 12-52% | 26% | 2% |
| 8, 8, 2, 2 | 50% | 38-95% | 50% | 100% | 43-76% | 29% | 100% |

## What did not work

- **Raising all caps evenly.** With 30, 30, 2, 2 both large zones then have four seats in every slot, and the loss of either leaves 0% that run: the same bug again. So in each slot one zone keeps its cap.
- **Caps without the shares.** With 12, 1, 1, 1, 1 all four lone gateways sat together in 12% of slots, against 0% with the shares. The shares also keep the split of four even zones at 3, 3, 2, 2.
- **Letting each gateway be a candidate in only some slots**, by chance. By reasoning, not by a run: it bounds the share, but then some slots of 3, 3, 2, 2 give one zone three of seven seats.
- **My first Rust disagreed with the audit.** The manual counts the leader among the nearby leaders, and the Rust did not. That never mattered, since the leader is skipped, until the order of the zones came to decide a tie. The vectors caught it.
- **My first test of the leavers passed without the fix.** Too few left.

## Older chains

They keep their draw, but the ledger chooses what it draws from: the zone names in each epoch. `crates/inbox/src/zones.rs` tries the set against the loss of each zone, and of its busiest few gateways, where that leaves a quorum.
If under one slot in eight would run, it splits each zone without which there is no quorum into parts (`east/1`, `east/2`): the largest into two, three or four, whichever first is enough, or else all into parts of one. It does that while the chain waits too,
so a chain that has stopped this way goes on with the first such epoch, if enough witnesses are left to take its last slot over.

The first idea was to publish small zones under one name. By hand, that does nothing for 4, 6, 1, 1: with 4, 6, 2 the seats are 4, 4, 2, and the zone of four still has all of its members in every slot.
Judging genesis 1 by its own draw split the even zones 2, 2, 3, 3, since ten gateways have only ten duties there. It is judged by the draw of genesis 2.

The cost is up to four trial draws an epoch, on a chain that has such a zone. That zone gets more seats, and so holds more of each fragment's copies, as it would on genesis 4. Its loss stops the chain either way, for want of a quorum.
The test is `an_older_chain_publishes_its_zones_so_that_a_quorum_has_slots_to_run_whichever_is_lost`, over every layout of 8 to 16 gateways in up to five zones. It was seen to fail with the seal before.

### The first split made the loss of one zone worse

**Found by** an independent test of this fix, which a model ran. With zones of 8, 8, 2 and 2 on genesis 3, it killed a zone of eight, and nothing was saved in the 60 s watched. The programs before the fix went on after 0.14 s.

**Cause.** Any zone could be split, and a split was judged only by the slots that could run after a loss. To bear the loss of both small zones at once, the ledger gave a large one five or six of ten seats in many slots.
Too few were then left to seal the running slot. My test looked only at slots that run, too.

**Fix.** A zone whose loss leaves a quorum is never split. The draw seats members by their rank within their zone, and then by drawn order. A split lowers only the ranks of the split zone's members,
so for any seed and slot every other zone keeps a subset of its seats. Its loss then stops no slot from running or being sealed that it did not stop before.
I did not add sealing to the trial instead: its seed is not the epoch's, so it could miss a rare bad slot. No release has stored the earlier rule, which was changed in place.

**A wrong step.** I first kept the choice of the split with the best worst loss. That failed the test for 6, 3, 1, 1, 1, presumably because its busiest four stop every split alike, and the tie went to the coarsest.

**Test.** `no_zone_whose_loss_leaves_a_quorum_gains_a_seat_when_zones_are_published_in_parts` compares both draws slot by slot, on genesis 1 to 3. It takes every layout of 8 to 16 gateways in up to five zones, of up to 14 in six,
and of up to 22 in four, and four large ones. It was seen to fail. The earlier test still demands slots to run after the loss of any one zone in every layout. It demands them after the loss of the last few gateways only where a zone may be split.

**Cases.** `older-chain-waits-when-a-split-zone-is-lost` is right, in one run each: saving went on after 0.1 s as written, after 0.39 s with `ZONES=7,7,2,2`, and after 0.38 s with `ZONES=5,5,3,1` on a chain that 0.2.0 founded.
`older-chain-goes-on-when-an-uneven-zone-is-lost` is still right, after 2 s.

## What stays

- **An older chain with no zone to split still stops if the few gateways that sit in every slot are all lost**, as both small zones of 8, 8, 2, 2. It did so in every release. No names can help there without harm: a slot that runs without
  the four has seven witnesses from the large zones, so one has four, and that slot cannot run without it. For other layouts, such as 21, 21, 21, 1, 1, 1, 1, a harmless split may exist, and none was built.
  `an_older_chain_with_two_large_zones_bears_the_loss_of_both_small_ones` is expected to fail.
- **The first epoch of an older chain follows from its genesis file alone.** Another draw for it would give one slot two sets of witnesses, and promises already given would fail to verify. A loss within it stops saving until it ends, 364 s after the
  genesis by default. `older-chain-stops-when-an-uneven-zone-is-lost` loses the zone in the chain's first seconds and waits for a minute, so it still shows that. `older-chain-goes-on-when-an-uneven-zone-is-lost` loses it later, and is right.
- **Two large zones and a few small ones conflict.** An honest small zone cannot be told from a few stakes that name one. With 8, 8, 2, 2 the four hold three seats of every slot, so that the loss of a large zone costs only
  a takeover. With 30, 30, 2, 2 they do not, and a large zone has five seats in half the slots: if it dies in one of those, the chain waits for its return or a sign-off.

## Cost

A new genesis version, which earlier clients refuse. A set of 64 takes about 30 newcomers at once, where it took 58. On an older chain a new zone needs three or four registrations. An epoch that changes the set's size costs the
ledger at least one trial draw, of about 128 hashes a member.

## Tests

`crates/inbox/tests/ledger/zones.rs` checks every layout of 8 to 21 gateways in up to five zones, and the admission on all four versions. Seven of its nine tests were seen to fail with the old draw and the old seal. The other two pin what must not change.
Rust, TypeScript and the audit agree on `vectors/draw.json`. `sim::zones` runs genesis 4 under faults.

`chain-stops-for-good-when-one-zone-of-four-is-lost` and `four-silent-joiners-stop-the-chain` are right, with and without `--control`. The first is right with `ZONES=1,1,1,1,12` too.

Two tests of the lab kill a chosen 25 of 64. They name genesis 3, since the version changes the chain's id and with it the duties of the dead. So they play the very runs that they did.
