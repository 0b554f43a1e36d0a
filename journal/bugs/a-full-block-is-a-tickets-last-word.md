# A full block was a ticket's last word

**Found by** the testers "money" and "clients" of 0.6.0's bug round, both models. It was known issue K73.

**How it showed.** A deposit met a block with 256 messages. Every retry with its ticket was told that the next block has room, for good.

**Cause.** The ledger keeps each refusal of a named order as its verdict, so that a delayed copy cannot run later. This refusal passes, and was kept too.

**Fix.** A full block leaves the order undecided. The leader says so without a log entry, under any rules. From version 8 the state machine does too, which covers orders that race for the last place.
`tidewater enqueue` then prints its retry. Answering "unavailable" lost: the ledger's client would try every replica for 10 s, and a free flood could hold all of a gateway's calls.

**Cost.** `tidewater enqueue` of release 0.6.0 takes that answer for final. If an earlier attempt of the same call is still on its way, that can run after all.

**Tests.** `queue::an_order_that_meets_a_full_block_…`, and the cases `deposit-never-goes-through-after-a-full-block` and `ticket-that-met-a-full-block-never-works-again`.
