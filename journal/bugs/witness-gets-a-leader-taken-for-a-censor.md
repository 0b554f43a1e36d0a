# A lying witness gets a sound leader taken for a censor

**Found by** a model's reading of [the fix for repeats](user-deposes-leaders-with-repeats.md). It was shown in a unit test, and not on real processes.

**How it showed.** A gateway has forwarded A and B, and B is saved first through another gateway. A witness says that the leader took the whole stream with that fragment. Two trips later the gateway gave up on the leader for the rest of the slot.

**Cause.** How far a stream is taken is not signed, and a gateway believed any witness. The same word also kept it from asking after a piece that had been lost.

**Fix.**

- A verdict needs the leader's own word. If a witness has raised the suspicion, the gateway asks the leader after one trip, so the answer is there when the two trips are over.
- A censor could then refuse to answer. So a transaction that stays overtaken counts like a stream of which nothing is saved, and the gateway gives up after about 0.7 s. Without the repeat it would have done so too, and that verdict does not last.
- A witness is believed only up to the newest transaction that is shown in a signed fragment.

**Option that lost.** Believing three witnesses: a gateway hears only two collectors.

**Left.** A witness and a user together can still put off the question after a lost piece. The gateway then appeals.

**Cost.** Two small messages, `Query` and `Taken`, while a transaction seems passed over. A leader of an earlier release drops the question, and so gets the 0.7 s.

**Tests.** The protocol's `a_witness_and_a_user_together_cannot_make_a_slow_leader_look_like_a_censor`, `a_leader_that_admits_nothing_is_asked_and_counts_as_ordering_nothing` and `a_witness_cannot_keep_a_lost_piece_from_being_asked_after`. Each was seen to fail without the fix.
