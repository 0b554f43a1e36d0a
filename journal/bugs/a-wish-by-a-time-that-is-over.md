# A wish by a time that is over

**Found by** `a_gateway_that_restarts_while_the_chain_is_far_ahead_gets_a_slot_to_vote_in`, when another change drew its runs anew. A restarted gateway sat out one slot more.

**Cause.** The chain follows a jump of the clocks once that has lasted 30 s. But a gateway set its clock only after it had spoken. If the 30 s ended just after one presence, the next was a wish for a further slot, by the old time.

**Fix.** A gateway sets its clock as soon as the 30 s are over, before it chooses.

**Test.** That one, unchanged. It met the fault in one seed of 14, so it guards this only by its draw.
