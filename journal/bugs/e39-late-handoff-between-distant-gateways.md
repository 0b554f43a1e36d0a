# E39: a handoff between distant gateways is late, and its test was moved

**Found by** a reading of the history, which a model did. `false_appeals_depose_no_leader` had gone from 80 ms of delay to 40 ms, because one handoff exceeded the simulator's limit.

**How it showed.** At 80 ms it still failed: "the handoff to slot 3 stopped saving for 115 ms", where a leg and a quarter and 8 ms are allowed.

**Cause.** The limit was right. A leader sent its successor the fragments of its last 120 ms, and left the earlier ones to the relay. But the relay starts only once a fragment is saved, which took 160 ms here, and then needs two legs.
The successor had the closing, and waited 35 ms for a fragment that was signed about 190 ms before it.

**Fix.** The leader sends it those of the last one and a half trips and a beat, if that is longer. It goes by the slot's quickest trip, so that a queue does not add to it, and a narrow line keeps to 120 ms.

**Cost.** One more copy of those fragments, where saving takes over 63 ms.

**Test.** That test is back at 80 ms. It was seen to fail there before the fix.
