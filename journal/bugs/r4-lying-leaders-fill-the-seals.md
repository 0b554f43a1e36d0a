# R4: six lying leaders in a row fill the seals

**Found by** the independent test of the core, by reading, which a model did.

**How it showed.** It was a suspicion, and a unit test bears it out. A witness takes up to 128 unsaved fragments in a slot, and reports 90 bytes for each.
Leaders that each show so many to too few witnesses put those witnesses' seals over 64 KiB within six slots. It was not run on real processes.

**Cause, fix and cost** are those of [bug 4](04-seals-outgrow-their-limit.md): a seal reports two slots at most.

**Test.** `lying_leaders_in_a_row_cannot_make_a_seal_too_large_or_change_its_takeover` checks the size, that no vote of the signer convicts the seal, and that the walk
still builds on the last fragment that only this witness holds. It was seen to fail without the bound.
