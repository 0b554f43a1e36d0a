# E30: a lying witness draws the log twice, and lent pieces cost long searches

**Found by** [the second reading](../second-reading.md), which a model did. Neither was measured.

**Cause.** A witness may ask the leader twice about an outline: for what it lacks, and for everything if a copy proves false. A liar asked for everything both times.
And each lent piece was tried on every missing share of every waiting outline, of which a lying leader can leave 32,768.

**Fix.** The leader supplies a witness no share twice, and a witness that starts over keeps what it was supplied. A liar then draws the fragment once, as does an honest witness that gets no copies, and the leader cannot tell those apart.
A piece is tried on 1,024 missing shares at most, oldest first.

The third item, a past leader that crowds out the running one's outlines, was gone already: each slot keeps its own, and a past slot takes none. `a_later_leader_cannot_leave_outlines_waiting_or_crowd_out_the_running_one` covers the other direction.

**Cost.** A witness that lacks over 1,024 shares gets the newest from the leader, not from its neighbours.

**Tests.** `a_witness_is_supplied_no_share_twice`, `a_witness_with_a_false_copy_keeps_what_the_leader_has_supplied` and `a_lent_piece_is_tried_on_a_bounded_number_of_missing_shares`. All were seen to fail without the fix.
