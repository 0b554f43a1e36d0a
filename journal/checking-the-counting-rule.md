# Checking the takeover by counting

## The problem

[The rule of three numbers](takeover-by-counting.md) had been checked for one slot's takeover only. Nothing had tried ten witnesses over
several slots, restarts and old disks with no grace period, a change of size, sign-offs, or liveness. And the simulator had passed
100,000 seeds under a rule that lost saved promises, because its oracle excused exactly that loss.

## What the oracle demands

| Before | Now (9227cf4, 0bb828a) |
| --- | --- |
| A saved fragment could be lost if its holders were unheard for the grace period. | No such excuse. |
| Only fragments with a certificate's worth of receipts had to settle. | So must any with five honest receipts. Among ten witnesses those are not saved. |
| Any fault in force excused a stall. | Only one that leaves too few sound gateways does. Nor may a sign-off end a stall that they could have ended. |
| Nothing judged how long users wait. | With no fault but nuisances, waits are held to their number of legs. |

There were two ways to judge a nuisance. One is to run each plan again without it and compare, but the two runs share no random numbers after the
first extra message, and one leg at a handoff is lost in that noise. Limits in legs, for each stage apart, need one run. Of 600 random clusters with no
fault, 598 met them before any fix. The other two had a leader deposed while users could send expired transactions, and were not traced.

Each move failed its test before 4c7da38, and passed after it with no change to the test:

| Move | Before |
| --- | --- |
| a transaction that has just expired | the honest leader was deposed |
| proposals for a far slot | answers came up to 74 ms after the last receipt, against a limit of 22 |
| headers for a far slot | nothing became final for 6.2 s |
| closings for a far slot | a handoff stopped saving for 65 ms, which is two legs |
| an oversized piece | 8,700 empty fragments a slot, and nothing became final for 8.3 s |
| most clocks 120 s fast for 3 s, and later two crashes | the chain was at slot 63, and saving did not resume |

## What the runs found

Short of a sign-off, no run lost a fragment whose leader had signed no rival. The flaws were expected at old disks and changes of size, and none showed there.

| Flaw | How it showed | Fix | Test |
| --- | --- | --- | --- |
| Half of a set restarted while all clocks were an hour fast. A gateway's own reading then decided the median of the chain's time, so each presence changed its wish, and its poll never returned. | `liars` 11348 on 9f5df8e took 72 GB | 8d7031d: a clock never follows the median away from the log | `a_gateway_keeps_the_chains_time_when_half_of_the_others_started_on_wrong_clocks` |
| With no fault but lost messages, an equivocator's saved branch lost to its longer one. The new leader waited only for witnesses that had spoken in that round, and for two repeats of their seals. No promise rests on this. | `liars` 10093 and 11095, of those 2,000 | 8d7031d: it waits for any live witness, for up to 500 ms | `the_saved_branch_beats_a_longer_one_though_messages_are_lost` |

The second could have been excused in the oracle instead. The longer wait is paid only in the slot of a proven liar, so the check stayed.

Not mended: leaders that lie one after another each cost an attempt that doubles. Three in a row stopped saving for 6.9 s (`liars` 21060 on 8d7031d).

| Commit | `crashes` | `liars` | `losses` | Failed |
| --- | --: | --: | --: | --- |
| 9227cf4 | 3,000 | 3,000 | 1,000 | none |
| 9f5df8e | 2,000 | about 2,000 | | the three above |
| 8d7031d | 3,000 | 4,000 | 1,500 | none |
| 1403ffd, whose sign-offs meet liars and changes of size | | | 1,500 | none |
| f36c7ef, with the liars of acf831b | 1,500 | 2,000 | 600 | the two below |

Both of the last failures follow a sign-off, and neither is mended in the protocol:

- In `losses` 33292 three gateways sealed for slot 7 while the rest sealed for 6. Two of them were the only holders left of fragments with five copies.
  The leader of 6 waited its second, and opened without them. It could refuse to open while a live witness is bound to a later slot, but a liar must not be able to block a sign-off that way.
  [The fix](takeover-by-counting.md) has those gateways seal for both slots.
- In `losses` 33331 every disk of the set was wiped. The operators signed off slot 0, and the gateways then contradicted their old votes.
  The plans with small sets now leave three disks.

Then came 100,000 runs each of `crashes` and `liars` and 10,000 of `losses`, from seed 3000000. On the code of `53e1962` ten failed, all by a wait and none by a loss:

- Five were slow handoffs. With turns of 3 ms a tick of 10 ms is always 2 ms late, so a busy leader took its machine for stuttering and closed early. `1fb33d7` leaves one turn
  out of the lateness. In 1,268 such plans, runs with a needless decline fell from 114 to none.
- Five did not resume. In the three that we traced, gateways restarted while most clocks were 120 s ahead, and wished for a slot 60 ahead. A wish is durable, so it raised the horizon of every later restart.
  Since `a9004e1` a gateway far ahead of a quorum wishes by the quorum's time. A whole quorum that started on wrong clocks could still do it, until [a later fix](restarts.md#a-whole-set-that-starts-on-wrong-clocks).

On `cf29bb9` all 210,000 passed. 24,000 seeds had shown neither fault, so that size of campaign is too small for a release.

250 seeds took 54 s of CPU with crashes and 65 s with liars, against 50 and 59 s on 7de8819, side by side on a busy machine.

## The model check

The walk does not know who lies, so it runs once for each multiset of reports, and its outcome is judged for every choice of two liars.
That makes ten witnesses affordable: 3.0 million takeovers, and 0.4 million with seven, in a few seconds of CPU.

The shipped schedule cannot draw eleven witnesses. A switch for tests would have put one into the product, and a second walk would check nothing
that ships. So 11-7-7 is a variant in `scripts/mutants` that must pass, and it does. The ordinary tests do not run it.

## Wrong guesses, all in the test bench

- "One holder fewer raises the floor" was to be caught by any equivocation. The runs missed it, since both branches were always equally long. A rival of
  one fragment was not enough either, while all five holders of the long branch were heard. With one witness muted it is caught.
  The other 26 variants were caught at the first try, and the late path by whole runs only.
- Making half of all rollbacks shallow starved a test of exposed disks. Each rollback now names its depth.
- A fault meant for the other holders could fall on those that had just been rolled back, so that test reached its branch in 19 runs of 40.
- Two lying witnesses sign whatever the other has. A flood of headers overflowed their memory of that, and `liars` 34333 on 1403ffd never ended.
  The rest of that campaign of 5,000 was lost with it.

## How often the rare paths ran

This campaign had `--pinned --seed 33000`.

| | `crashes` | `liars` |
| --- | --: | --: |
| **runs** | **1,500** | **2,000** |
| faults | 12,589 | 17,416 |
| takeover | 3,380 | 6,416 |
| takeover on the fewest seals | 691 | 928 |
| takeover on restarted seals | 875 | 447 |
| takeover with an old disk's seal | 475 | 284 |
| takeover across a change of size | 251 | 319 |
| saved across a partition | 0 | 25,145 |
| five copies kept without a certificate | 3,051 | 2,233 |
| runs with nuisances alone | 0 | 95 |
| slashing | 0 | 3,734 |
| claim paid | 0 | 25,168 |
| saved fragment lost to its signer's other one | 0 | 10 |
| stall of over 5 s | 0 | 1 |
