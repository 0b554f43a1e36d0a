# Beside a node of 0.4.0, `doctor` names no slot to sign off

**Found by** a model, and listed as a known issue.

**How it showed.** With the new program installed and the node not yet restarted, `doctor` said only to bring the missing gateways back.

**Cause.** It took the slot from the status's `remedy`, which 0.4.0 lacks.

**Fix.** Without that field it goes by the words of `waiting_for`, as 0.4.0's own `doctor` did.

**Test.** `the_slot_to_sign_off_is_found_in_the_words_of_0_4_0`.
