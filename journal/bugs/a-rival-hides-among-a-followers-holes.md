# A rival header hides among a follower's holes

**How it showed.** Once followers ran on streams, seed 43 of `a_proof_comes_within_a_slot_while_nearly_all_gateways_are_away` had its proof 2.7 s after the lie. So did 11 of 1,200 seeds of that scene.

**Cause.** Nodes compare a few *loose ends*: headers whose child they do not know. A stray rival is one. Stripes leave a follower with holes when saving stops, so it has many loose ends, and the rival was sent only by luck.

**A wrong guess.** We first thought that the follower had not met the one gateway that was left, and had it greet more of them. Seed 43 then passed, but 4 of 400 others failed where 2 had. It had only changed the draws, and was dropped.

**Fix.** A node whose log has stalled sends all its loose ends, which are 16 at most. It does so after 0.7 s, where the wider comparing began after 1 s. One seed of the 1,200 still fails (609), and is not traced.

**The rest, traced later.** With newer timing, 2 of those 1,200 seeds failed. A follower's log could grow for another second by loans, so it had only one or two comparisons left in the slot, and those were lost or late.
It now compares every 200 ms in a stall. Then 2 of 2,400 failed, where it seems not to have met the one gateway that was left. So it greets up to three at once while it knows too few, and none of 2,400 fails. So few failures do not prove that none is left.
