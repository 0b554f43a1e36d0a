# `tw_fate` failed when two blocks came during one call

**Found by** CI, in `releases::a_chain_of_0_5_0_…`, with blocks of 500 ms on a busy machine.

**How it showed.** The call failed with `ledger_unavailable`: "the ledger's answers are of different blocks". No answer was wrong.

**Cause.** A judgement needs the penalties and the claim as of one block, and those are two queries. If their heights differed, the node asked again for the penalties, once.
A further block, or a claim from a replica that was behind, left them apart.

**Fix.** It asks again for whichever answer is older, up to eight times. The error remains for a node whose every query takes longer than a block.

**Test.** `api::a_fate_is_told_though_blocks_come_between_the_ledgers_answers`
