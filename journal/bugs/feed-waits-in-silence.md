# The feed waited in silence between a dead node and a stuck one

**Found by** the tester "clients", a model (N5.4).

**How it showed.** `tidewater feed` without `--follow` never ended, and printed no warning.

**Cause.** It reported only a round in which every node failed, and an empty answer is no failure.

**Fix.** Even an idle chain has events. So both libraries report a minute without one, and a block's time more at the settled level. In Rust that minute is the client's timeout. The command then warns, and without `--follow` it fails.
Counting an empty answer as a failure lost, since every poll of the settled log between two blocks is empty.

**Cost.** A feed of a chain that has halted now reports errors. It goes on afterwards.

**Tests.** `a_feed_that_no_node_brings_further_says_so`, in both languages.
