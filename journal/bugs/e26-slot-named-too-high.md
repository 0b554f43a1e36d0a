# E26: a liar can raise the slot to sign off by 17

**Found by** a reading of the code, which a model did. It was not run again. The other half of E26 is [the ledger's](e26-entries-only-in-memory.md).

**What it costs.** Time only: the next slot starts up to 32 s early, and its leader keeps the log that long. [Nothing runs in a slot that is signed off](../sign-off.md#a-slot-named-too-high).

**No fix is possible where it happens.** While a gateway hears a quorum that holds the log, it names only a slot for which seals are really lacking, so a liar raises that only by withholding a seal that is needed. One peer's word counts in two states.

- *No quorum has its disks.* A single disk may then be the only one left of a quorum that wished 17 slots ahead. A liar that says so sends the same messages. To discount it would let the others vote twice.
- *Nobody holds the last saved fragment.* The signers must then be a quorum by themselves, and a single blank one with a high horizon [has stopped a chain](../sign-off.md#a-blank-signer-that-rejoins-late). A liar can say the same of itself.

The clock bounds both, as `two_liars_cannot_make_the_status_name_a_slot_far_ahead` shows.

A second model checked the argument, and found no hole.
