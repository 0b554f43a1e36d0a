# `doctor` chose its advice by parsing English

**Found by** a model that read the code.

**Cause.** It advised looking at a sign-off if `waiting_for` ended in "slot N", and chose its other advice by that text's first words. A new wording would have changed the advice.

**Fix.** The status has `remedy`, which is set where the words are.

**Cost.** Beside a running node of 0.4.0, `doctor` only says to bring the missing gateways back. The `chain` line still names the slot.

**Tests.** `a_sign_off_is_named_only_where_it_would_help`, and `the_doctor_passes_sound_nodes_and_guides_operators_through_a_stopped_chain`. No wrong advice was seen, so neither failed before.
