# A leader that was stopped in a long turn did not hand it over

**Found by** the tester `record`, a model, from a lead of the tester `core`.

**How it showed.** After six skipped leaders the seventh had a turn of 14 s. On SIGTERM it led on for 10 s, ended in the middle of its turn, and cost a takeover.

**Cause.** Only a leader that declines closes early, and one that was stopping did not decline. Its successor's slot was also too far ahead for a clean handoff.

**Fix.** A leader that is stopping declines if over 4 s of its turn are left. If a leader both declines and is unfit, the others choose as far ahead as in a takeover. A liar gains nothing, since it can fall silent.

**Test.** `a_leader_that_stops_hands_a_long_turn_over_at_once`.
