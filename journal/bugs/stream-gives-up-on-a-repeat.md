# A stream gave up on a repeat that was ordered again

**Found by** the audit's scenario `backups-of-all-holders` with seed 40001, which a model ran. `every_answer_comes` failed six times.

**How it showed.** In a stall of 18 s, a repeat on the binary stream got `unknown` after 10 s, and was then ordered. The stream promises that answer only after 75 to 90 s, or past the expiry.

**Cause.** The protocol had found it at an index whose fragment then lost. The stream waited 10 s for that index alone.

**Fix.** If the index does not hold it, the stream looks for its id: at once, and then every 15 s until the usual end. The gateway [has it ordered again](repeat-not-ordered-again.md) already.
Waiting on in the look-up would have held one of the stream's eight places, and so other repeats.

**Cost.** Up to seven searches for each such repeat. Its answer can come 15 s after it is saved. `tw_submit` still answers `unknown`, with a retry time of 0.

**Test.** `a_repeat_on_a_stream_whose_fragment_has_lost_gets_its_new_position`. I saw it fail without the fix. The scenario passes with the same seed.
