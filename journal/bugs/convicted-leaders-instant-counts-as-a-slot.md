# The simulator takes a convicted leader's 21 ms for a whole slot

**Found by** a model's campaign, in `sim --mix liars --seed 5100000047`.

**How it showed.** A transaction lost its place in slot 5, and "was not ordered again by 6", its expiry.

**Cause.** It is the checker's error. The leader of slot 6 had signed a false seal, and was convicted within a millisecond of opening. Slot 7 opened 21 ms later. The checker knew [only equivocation](three-seeds-with-liars.md) as a lie that cuts a slot short.

**Fix.** A slot that ends in a takeover after any proof against its leader counts only for the time in which it saved.

**Test.** `a_slot_that_its_leaders_conviction_cuts_short_is_no_whole_slot`. It also shows that a later proof and a clean handoff excuse nothing.
