# A user deposes sound leaders with repeats

**Found by** an independent test of the takeover fixes, which a model ran.

**How it showed.** Twelve sound gateways, four of them 80 ms away. A user sent B through a distant gateway, and just before B was saved sent A and B again to the near ones.
They gave up with "a transaction is being left out", and 4 leaders of 45 slots lost their turns. It showed before [E32's fix](e32-censor-that-gives-way.md) too, but that fix made each false verdict stand for the slot.

**Cause.** A gateway took A for passed over once the leader had taken its stream beyond A and a later transaction was saved. But a stream counts as taken when a fragment is only signed,
and the later one was a repeat that another gateway had got saved sooner. Only a wait of two trips guarded the verdict, and the same repeat shrank the measured trip to a few milliseconds.

**Fix.** A gateway keeps the position of the fragment with which the leader took its stream, and gives no verdict until it has the saved log that far. A sound leader has ordered A by then, however long that takes.

**What is left.** We found these by reading.

- The repeat still shrinks the measured trip, so the user can cause an appeal. That only gets A ordered.
- A lying witness could name an earlier fragment, and a censor one that is never saved. [Both are mended](witness-gets-a-leader-taken-for-a-censor.md).

**Cost.** A censor is given up on no sooner than its fragment is saved and held.

**Test.** `a_repeat_that_is_saved_sooner_proves_nothing_until_the_log_has_what_the_leader_took`, which was seen to fail without the fix.
The case `user-deposes-sound-leaders-with-repeats` had no accuser in 45 slots, in one run. Its control is right too.
