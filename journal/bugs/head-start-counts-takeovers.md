# A chain that started on fast clocks got beyond its limit

**Found by** the simulator's `crashes` seed 300003159, which a model ran. It has not been shown on real processes.

**How it showed.** All 18 gateways restarted on clocks that were 60 slots fast, while paths dropped large packets for 40 s, so no takeover succeeded. They had sealed for slot 66, where those clocks showed 63, when the clocks were corrected.
Saving resumed 18 slots beyond what the fast clocks would have shown, and the limit is 17.

**Cause.** `HeadStart::update` took the chain's whole lead for the clocks' doing, with the slots that takeovers had gained on them, and then allowed the usual 16 on top.

**Fix.** A gateway that sees the due slot go back takes only that step as its head start, if the step explains the lead. The head start is never larger than it was.

**What is left.** A gateway that starts after the correction has seen no step, and takes the whole lead. If a quorum does, each such restart can add up to 16 slots. It cannot do better without storing the head start, and only a slot's length is at stake.
`a_restart_of_all_adds_nothing_to_the_head_start_of_a_chain_that_started_on_fast_clocks` is expected to fail.

**Tests.** `a_head_start_leaves_out_the_slots_that_takeovers_had_gained_on_the_fast_clocks`, and the seed in `a_chain_that_started_on_fast_clocks_stays_within_its_head_start`.
