# `doctor` counted a gateway that only its own node heard

**Found by** the tester `queues`, a model. 0.4.0 has it too.

**How it showed.** One of eight was down, and a firewall let a second reach only one gateway. `doctor` there showed one to spare, and the stop that it allowed halted the chain.

**Cause.** It took its own node's count. The second gateway hears everybody, so it has no reason to call itself unfit.

**Fix.** `doctor` asks up to twelve other gateways whom they hear, and counts only those that hear each other. Of each pair that does not, it leaves out the one in most such pairs, so a liar costs one.
If no other gateway answers, the line is a note.

The `inbound` line uses the same views. A node that answers its own machine, and that no gateway hears, is behind an outer firewall.

**A failed attempt.** 14f76875 gave only a note if they heard a node whose address did not answer from its own machine, as behind some NATs. The tester `b-evm`, a model, showed that this passed a gateway with wrong
published addresses (`doctor-passes-a-gateway-with-wrong-published-addresses`). The two look alike from there, and a missed fault is worse than a false one, so we took it out.

[Later](status-overstates-how-many-gateways-may-stop.md) the gateways took the count over.

A firewall further out that passes the answers to the node's own calls takes [a caller outside](doctor-misses-an-outer-firewall.md).

**Tests.** `only_gateways_that_hear_each_other_are_counted` in `crates/rules`, `the_other_gateways_word_…` in `crates/tidewater/src/operator/doctor/`, and the case `doctor-counts-a-gateway-that-only-its-own-node-hears`.
