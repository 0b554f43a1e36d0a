# A second vote undid an ordered setting that it left out

**Found by** the tester `operators`, a model.

**How it showed.** A quorum ordered a higher stake, and on seeing `Ordered` voted for `claim_blocks` alone. The schedule got the old stake.

**Cause.** The commands filled in what was left out from the newest epoch, and not from the order.

**Fix.** They start from the ordered terms, in every version. They also take no answer from a replica that lacks the latest block, which might not know of the order.

**Cost.** While an order waits, the same options give other terms in 0.4.0's commands, and those votes do not count together.

**Tests.** `a_second_vote_keeps_what_the_first_has_ordered` in `crates/tidewater/tests/cluster/terms.rs`, and the case of this file's name.
